#include "common/config/snapshot_table.h"

#include <algorithm>
#include <set>

#include "common/config/snapshot_rules.h"

namespace dyad {
namespace {

// A malformed key gives 0, which no snapshot and no version has.
uint64_t decode_number(std::string_view key, size_t index = 0) {
  return decode_record_key(key, index).value_or(0);
}

std::vector<uint64_t> list_ids_in_range(const RecordSet& records, const RecordRange& range) {
  std::vector<uint64_t> snapshot_ids;
  for (const KeyedRecord& record : records.list_records(RecordTable::snapshots, range)) {
    snapshot_ids.push_back(decode_number(record.key));
  }
  return snapshot_ids;
}

std::vector<KeyedRecord> list_volume_records(const RecordSet& records, VolumeId volume_id) {
  return records.list_records(RecordTable::snapshot_versions,
                              make_prefix_range(encode_record_key({volume_id})));
}

std::string encode_version_key(const wire::SnapshotMember& member) {
  return encode_record_key({member.volume_id(), member.version_id()});
}

std::string encode_expiry_key(const wire::Snapshot& snapshot) {
  return encode_record_key({snapshot.expiry_time_us(), snapshot.id()});
}

}  // namespace

StatusOr<wire::Snapshot> find_snapshot(const RecordSet& records, std::string_view name) {
  const auto id = records.find_value(RecordTable::snapshot_names, name);
  if (!id) {
    return make_error(StatusCode::kNotFound, "snapshot '{}' does not exist", name);
  }
  return load_snapshot(records, decode_number(*id));
}

StatusOr<wire::Snapshot> load_snapshot(const RecordSet& records, uint64_t snapshot_id) {
  const auto value = records.find_value(RecordTable::snapshots, encode_record_key({snapshot_id}));
  wire::Snapshot snapshot;
  if (!value || !snapshot.ParseFromArray(value->data(), static_cast<int>(value->size()))) {
    return make_error(StatusCode::kNotFound, "snapshot_id={} has no valid record", snapshot_id);
  }
  return snapshot;
}

StatusOr<wire::SnapshotMember> find_snapshot_member(const wire::Snapshot& snapshot,
                                                    const wire::VolumeConfig& volume) {
  const auto member = std::ranges::lower_bound(snapshot.members(), volume.id(), {},
                                               &wire::SnapshotMember::volume_id);
  if (member == snapshot.members().end() || member->volume_id() != volume.id()) {
    return make_error(StatusCode::kNotFound, "snapshot '{}' does not include volume '{}'",
                      snapshot.name(), volume.name());
  }
  return *member;
}

bool is_snapshot_name_used(const RecordSet& records, std::string_view name) {
  return records.find_value(RecordTable::snapshot_names, name).has_value();
}

std::vector<uint64_t> list_snapshot_ids(const RecordSet& records, uint64_t min_id,
                                        uint32_t max_count) {
  return list_ids_in_range(records,
                           {.begin_key = encode_record_key({min_id}), .max_count = max_count});
}

std::vector<uint64_t> list_latest_snapshot_ids(const RecordSet& records, uint32_t max_count) {
  return list_ids_in_range(records, {.max_count = max_count, .is_descending = true});
}

std::vector<uint64_t> list_volume_snapshot_ids(const RecordSet& records, VolumeId volume_id) {
  std::vector<uint64_t> snapshot_ids;
  for (const KeyedRecord& record : list_volume_records(records, volume_id)) {
    snapshot_ids.push_back(decode_number(record.value));
  }
  std::ranges::sort(snapshot_ids);
  return snapshot_ids;
}

std::shared_ptr<const SnapshotVersions> update_snapshot_versions(
    std::shared_ptr<const SnapshotVersions> versions, const RecordSet& previous,
    const RecordSet& records) {
  std::set<VolumeId> changed_ids;
  records.visit_differences(previous, RecordTable::snapshot_versions,
                            [&](std::string_view key, auto... /*values*/) {
                              changed_ids.insert(static_cast<VolumeId>(decode_number(key)));
                            });
  if (changed_ids.empty()) {
    return versions;
  }
  SnapshotVersions updated = *versions;
  for (const VolumeId volume_id : changed_ids) {
    std::vector<uint32_t> version_ids;
    for (const KeyedRecord& record : list_volume_records(records, volume_id)) {
      version_ids.push_back(static_cast<uint32_t>(decode_number(record.key, 1)));
    }
    if (version_ids.empty()) {
      updated.erase(volume_id);
    } else {
      updated[volume_id] = std::make_shared<std::vector<uint32_t>>(std::move(version_ids));
    }
  }
  return std::make_shared<SnapshotVersions>(std::move(updated));
}

std::vector<SnapshotExpiry> list_snapshot_expiries(const RecordSet& records, uint32_t max_count) {
  std::vector<SnapshotExpiry> expiries;
  for (const KeyedRecord& record :
       records.list_records(RecordTable::snapshot_expiries, {.max_count = max_count})) {
    expiries.push_back({.snapshot_id = decode_number(record.key, 1),
                        .expiry_time_us = decode_number(record.key),
                        .creation_time_us = decode_record_key(record.value)});
  }
  return expiries;
}

void put_snapshot(wire::ArrayConfig& config, RecordEditor& records, wire::Snapshot snapshot) {
  if (snapshot.id() == 0) {
    snapshot.set_id(config.store().last_snapshot_id() + 1);
    config.mutable_store()->set_last_snapshot_id(snapshot.id());
  }
  const std::string id = encode_record_key({snapshot.id()});
  records.put_record(RecordTable::snapshots, id, snapshot.SerializeAsString());
  records.put_record(RecordTable::snapshot_names, snapshot.name(), id);
  if (snapshot.expiry_time_us() != 0) {
    const bool may_expire_early =
        snapshot.kind() == wire::Snapshot::SCHEDULED && !snapshot.is_locked();
    records.put_record(RecordTable::snapshot_expiries, encode_expiry_key(snapshot),
                       may_expire_early ? encode_record_key({snapshot.creation_time_us()}) : "");
  }
  for (const wire::SnapshotMember& member : snapshot.members()) {
    records.put_record(RecordTable::snapshot_versions, encode_version_key(member), id);
    if (wire::VolumeConfig* volume = find_stored_volume(config, member.volume_id())) {
      volume->set_snapshot_count(volume->snapshot_count() + 1);
      volume->set_lock_expiry_time_us(std::max(
          volume->lock_expiry_time_us(), snapshot.is_locked() ? snapshot.expiry_time_us() : 0));
    }
  }
}

void erase_snapshot(wire::ArrayConfig& config, RecordEditor& records,
                    const wire::Snapshot& snapshot) {
  records.erase_record(RecordTable::snapshots, encode_record_key({snapshot.id()}));
  records.erase_record(RecordTable::snapshot_names, snapshot.name());
  if (snapshot.expiry_time_us() != 0) {
    records.erase_record(RecordTable::snapshot_expiries, encode_expiry_key(snapshot));
  }
  for (const wire::SnapshotMember& member : snapshot.members()) {
    records.erase_record(RecordTable::snapshot_versions, encode_version_key(member));
    if (wire::VolumeConfig* volume = find_stored_volume(config, member.volume_id())) {
      volume->set_snapshot_count(std::max(volume->snapshot_count(), 1U) - 1);
    }
  }
}

}  // namespace dyad
