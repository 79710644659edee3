#include "enclosure/server/record_base.h"

#include "common/base/checksum.h"

namespace dyad::enclosure {
namespace {

StatusOr<RecordSet> read_base(const wire::RecordBase& base, const Drives& drives,
                              uint32_t drive_index) {
  RETURN_IF_ERROR(drives.get_initial_state(drive_index).status);
  AlignedBuffer buffer(divide_round_up(base.length_bytes(), page_bytes));
  RETURN_IF_ERROR(drives.read_copy(drive_index, max_copy_log_bytes,
                                   view_buffer(buffer, buffer.size() * page_bytes)));
  const Bytes encoded = view_buffer(buffer, base.length_bytes());
  if (compute_crc32c(encoded) != base.checksum()) {
    return make_error(StatusCode::kDataLoss, "{} has records with a wrong checksum",
                      drives.get_name(drive_index));
  }
  return RecordSet::decode_records(view_text(encoded));
}

StatusOr<RecordSet> read_any_base(const wire::RecordBase& base, const Drives& drives) {
  if (base.length_bytes() == 0) {
    return RecordSet();
  }
  StatusOr<RecordSet> records = make_input_error("the description of the base is invalid");
  const DriveMask holders(base.length_bytes() <= max_record_base_bytes ? base.holder_mask() : 0);
  for (uint32_t index = 0; index < drive_count && !records.ok(); ++index) {
    if (holders[index]) {
      records = read_base(base, drives, index);
    }
  }
  if (!records.ok()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "reservations.mdb must be rebuilt, but no drive has its records of "
                      "generation={}: {}",
                      base.generation(), get_message(records.status()));
  }
  return records;
}

}  // namespace

wire::RecordBase get_record_base(const RecordSet& records) {
  const std::string_view value = records.find_value(enclosure_record_table, "").value_or("");
  wire::RecordBase base;
  return base.ParseFromString(std::string(value)) ? base : wire::RecordBase();
}

void extend_overlay(StateUpdate& update) {
  RecordChanges entries;
  for (const auto& [key, value] : update.record_changes) {
    entries.emplace_hint(entries.end(), qualify_key(enclosure_record_table, key),
                         view_text(view_struct(*update.generation)));
  }
  update.record_changes.merge(entries);
}

void switch_record_base(const RecordSet& records, const wire::RecordBase& base,
                        StateUpdate& update) {
  update.record_changes[qualify_key(enclosure_record_table, "")] = base.SerializeAsString();
  for (const auto& [key, value] : records.list_records(enclosure_record_table)) {
    if (Bytes input = view_bytes(value); take_struct<uint64_t>(input) <= base.generation()) {
      update.record_changes.try_emplace(qualify_key(enclosure_record_table, key), std::nullopt);
    }
  }
}

RecordChanges list_overlay(const RecordSet& records) {
  RecordChanges changes;
  for (const auto& [key, value] : records.list_records(enclosure_record_table)) {
    changes.emplace_hint(changes.end(), qualify_key(enclosure_record_table, key), value);
    if (!key.empty()) {
      changes.emplace(key, records.find_qualified_key(key));
    }
  }
  return changes;
}

RecordSet make_base_records(RecordSet records) {
  RecordChanges erasures;
  for (const auto& [key, value] : records.list_records(enclosure_record_table)) {
    erasures.emplace_hint(erasures.end(), qualify_key(enclosure_record_table, key), std::nullopt);
  }
  records.apply_changes(erasures);
  return records;
}

StatusOr<RecordSet> restore_records(const RecordSet& copied_records, const Drives& drives) {
  ASSIGN_OR_RETURN(RecordSet records, read_any_base(get_record_base(copied_records), drives));
  records.apply_changes(list_overlay(copied_records));
  return records;
}

}  // namespace dyad::enclosure
