#include "controller/failover/audit_transfer.h"

#include "common/config/audit_log.h"
#include "common/format/features.h"

namespace dyad {

Task<Status> transfer_audit_entries(StateStore& store, wire::ArrayConfig& config,
                                    RecordEditor& records) {
  archive_audit_entries(config, records);
  if (has_feature(config.format_level(), Feature::audit_records) ||
      get_last_archived_sequence(*store.get_state().records) == 0) {
    co_return Status();
  }
  // If the page is newer than the state, the transaction fails and the change is repeated.
  const auto page = co_await await_callback<StatusOr<RecordPage>>([&](auto on_reply) {
    store.read_records(RecordTable::audit_log,
                       {.max_count = max_config_audit_entry_count, .is_descending = true},
                       on_reply);
  });
  if (!page.ok()) {
    co_return make_error(StatusCode::kUnavailable, "cannot read the audit log: {}",
                         get_message(page.status()));
  }
  restore_audit_entries(config, decode_audit_records(*page));
  co_return Status();
}

}  // namespace dyad
