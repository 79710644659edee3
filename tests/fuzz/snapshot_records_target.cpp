// Whatever the snapshots' records hold, each edit of them leaves a valid configuration.
#include "common/config/retention_edits.h"
#include "common/config/snapshot_edits.h"
#include "common/config/volume_deletion.h"
#include "fuzz/targets.h"
#include "support/store_array_config.h"

namespace dyad::fuzz {
namespace {

constexpr uint32_t fuzzed_volume_count = 4;

void add_fuzzed_snapshot(Input& input, wire::ArrayConfig& config, RecordEditor& records) {
  std::vector<wire::SnapshotMember> members;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    if (input.take_bool()) {
      members.emplace_back().set_volume_id(volume.id());
      members.back().set_version_id(config.store().last_snapshot_id() + 1);
      members.back().set_size_bytes(volume.size_bytes());
    }
  }
  add_snapshot(config, records,
               {.name = format_numbered_name("s", config.store().last_snapshot_id()),
                .kind = wire::Snapshot::SCHEDULED,
                .retention_s = 1 + input.take_index(4),
                .is_locked = input.take_bool()},
               members);
}

RecordSet damage_snapshot_records(Input& input, const RecordSet& original) {
  RecordChanges changes;
  original.visit_records([&](const KeyedRecord& record) {
    std::string value(record.value);
    input.mutate_bytes(std::as_writable_bytes(std::span(value)));
    changes[std::string(record.key)] = input.mutate_message(value);
  });
  RecordSet records;
  records.apply_changes(changes);
  return records;
}

Status apply_snapshot_edit(Input& input, wire::ArrayConfig& config, RecordEditor& records) {
  const std::string name = format_numbered_name("s", input.take_index(6));
  const std::string volume_name = fmt::format("vol{}", 1 + input.take_index(fuzzed_volume_count));
  switch (input.take_index(6)) {
    case 0:
      return delete_snapshot(config, records, name);
    case 1:
      return delete_volume(config, volume_name, /*force=*/true);
    case 2:
      return retain_volume(config, volume_name, /*force=*/true, 0);
    case 3:
      erase_expired_objects(config, records);
      return {};
    case 4:
      for (const EarlyExpiry& expiry : list_early_expiries(config, records.get_records(), 2)) {
        expire_early(config, records, expiry);
      }
      return {};
    default:
      ASSIGN_OR_RETURN(const wire::Snapshot snapshot, find_snapshot(records.get_records(), name));
      ASSIGN_OR_RETURN(const auto members, select_restored_members(config, snapshot, {}));
      begin_restore(config, records.get_records(), name, members);
      return {};
  }
}

}  // namespace

bool fuzz_snapshot_records(Input& input) {
  wire::ArrayConfig config = make_test_store_config(fuzzed_volume_count);
  const RecordSet no_records;
  RecordEditor original(no_records);
  for (uint32_t count = input.take_index(7); count > 0; --count) {
    add_fuzzed_snapshot(input, config, original);
  }
  const RecordSet damaged = damage_snapshot_records(input, original.get_records());
  RecordEditor records(damaged);
  bool has_succeeded = false;
  for (uint32_t count = input.take_index(12); count > 0; --count) {
    config.mutable_store()->set_retention_time_us(config.store().retention_time_us() +
                                                  to_microseconds(input.take_index(2)));
    const wire::ArrayConfig before = config;
    has_succeeded |= apply_snapshot_edit(input, config, records).ok();
    remove_erased_members(before, config, records);
    CHECK(validate_array_config(config, test_store_drive_bytes).ok());
  }
  return has_succeeded;
}

}  // namespace dyad::fuzz
