#include "controller/management/api/audit_reader.h"

namespace dyad::api {

StatusOr<AuditPage> read_audit_page(Services& services, const ArrayView& view,
                                    const AuditQuery& query, TimePoint deadline) {
  AuditPage page;
  const uint64_t last_sequence = std::min(get_last_archived_sequence(*view.records),
                                          subtract_saturating(query.before_sequence, 1));
  if (query.after_sequence < last_sequence) {
    const RecordRange range{.begin_key = encode_record_key({query.after_sequence + 1}),
                            .end_key = encode_record_key({last_sequence + 1}),
                            .max_count = query.max_count,
                            .is_descending = query.prefers_newest};
    using Result = StatusOr<RecordPage>;
    const Result records = services.bridge.run_operation<Result>(
        deadline, [control_plane = services.control_plane, range](Callback<void(Result)> on_done) {
          control_plane->read_records(RecordTable::audit_log, range, std::move(on_done));
        });
    if (!records.ok()) {
      return make_error(StatusCode::kUnavailable,
                        "cannot read the audit log from the enclosure: {}",
                        get_message(records.status()));
    }
    page = {.entries = decode_audit_records(*records), .has_more = records->has_more};
  }
  if (page.has_more && !query.prefers_newest) {
    return page;
  }
  for (wire::AuditEntry& entry : list_unarchived_entries(*view.config, *view.records)) {
    if (entry.sequence() > query.after_sequence && entry.sequence() < query.before_sequence) {
      page.entries.push_back(std::move(entry));
    }
  }
  if (const auto excess_count = std::ssize(page.entries) - query.max_count; excess_count > 0) {
    const auto first =
        query.prefers_newest ? page.entries.begin() : page.entries.end() - excess_count;
    page.entries.erase(first, first + excess_count);
    page.has_more = true;
  }
  return page;
}

}  // namespace dyad::api
