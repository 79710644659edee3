#include "enclosure/server/table_replies.h"

#include "common/protocol/enclosure_codec.h"
#include "common/protocol/enclosure_protocol.h"

namespace dyad::enclosure {

void add_table(const ReservationTable& table, const ChangeLog& log, uint64_t known_generation,
               wire::EnclosureReply& reply) {
  reply.set_drive_bytes(table.drive_bytes);
  const std::optional<ChangeLog::Changes> changes =
      known_generation != 0 ? log.find_changes_after(known_generation) : std::nullopt;
  if (!changes) {
    encode_reservations(table.reservations, *reply.mutable_reservations());
    reply.set_mirrored_records(table.records.encode_records(/*is_mirrored_only=*/true));
    return;
  }
  reply.set_is_delta(true);
  for (const auto& [volume_id, reservation] : table.reservations) {
    reply.add_volume_ids(volume_id);
    reply.add_markers(reservation.marker);
    if (changes->volume_ids.contains(volume_id)) {
      encode_reservation(volume_id, reservation, *reply.add_reservations());
    }
  }
  for (const std::string& key : changes->mirrored_keys) {
    encode_record_entry(key, table.records.find_qualified_key(key), *reply.add_records());
  }
}

Status add_record_page(const ReservationTable& table,
                       const wire::EnclosureRequest::RecordQuery& query,
                       wire::EnclosureReply& reply) {
  if (query.table() > UINT8_MAX) {
    return make_input_error("table={} exceeds {}", query.table(), UINT8_MAX);
  }
  const uint32_t max_count = std::min(query.max_count(), max_record_page_count);
  const std::vector<KeyedRecord> records = table.records.list_records(
      static_cast<RecordTable>(query.table()), {.begin_key = query.begin_key(),
                                                .end_key = query.end_key(),
                                                .max_count = max_count + 1,
                                                .is_descending = query.is_descending()});
  uint64_t page_bytes = 0;
  for (const auto& [key, value] : records) {
    page_bytes += key.size() + value.size();
    if (page_bytes > max_record_page_bytes ||
        static_cast<uint32_t>(reply.records_size()) == max_count) {
      reply.set_has_more_records(true);
      break;
    }
    encode_record_entry(key, value, *reply.add_records());
  }
  return {};
}

}  // namespace dyad::enclosure
