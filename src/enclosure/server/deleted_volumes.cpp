#include "enclosure/server/deleted_volumes.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "common/protocol/enclosure.pb.h"

namespace dyad::enclosure {
namespace {

// Returns nullopt if `table` has no system volume, or if its value is not a configuration.
std::optional<wire::VolumeInventory> find_volume_inventory(const ReservationTable& table) {
  const auto system_volume = table.reservations.find(system_volume_id);
  wire::VolumeInventory inventory;
  if (system_volume == table.reservations.end() ||
      !inventory.ParseFromString(system_volume->second.value)) {
    return std::nullopt;
  }
  return inventory.has_nested_config() ? inventory.nested_config() : inventory;
}

std::set<VolumeId> list_live_ids(const wire::VolumeInventory& inventory) {
  std::set<VolumeId> ids;
  for (const auto* volumes : {&inventory.volumes(), &inventory.store().deleted_volumes()}) {
    for (const wire::VolumeInventory::Volume& volume : *volumes) {
      ids.insert(volume.id());
    }
  }
  return ids;
}

// Returns the differences between the ascending live IDs and then the last deleted one, as varints.
// The result is empty if no volume was ever deleted.
std::string encode_deletions(const wire::VolumeInventory& inventory) {
  std::set<VolumeId> ids = list_live_ids(inventory);
  VolumeId last_deleted_id = inventory.last_volume_id();
  while (ids.erase(last_deleted_id) > 0) {
    --last_deleted_id;
  }
  std::string encoded;
  if (last_deleted_id > 0) {
    ids.insert(last_deleted_id);
    google::protobuf::io::StringOutputStream stream(&encoded);
    google::protobuf::io::CodedOutputStream output(&stream);
    for (VolumeId previous_id = 0; const VolumeId id : ids) {
      output.WriteVarint32(id - std::exchange(previous_id, id));
    }
  }
  return encoded;
}

}  // namespace

std::vector<DeletionRecord> load_deletion_records(const Drives& drives) {
  std::vector<DeletionRecord> records(drive_count);
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    const std::string encoded = drives.get_initial_deletions(drive_index);
    google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(encoded.data()),
                                                 static_cast<int>(encoded.size()));
    DeletionRecord& record = records[drive_index];
    for (uint32_t difference = 0; input.ReadVarint32(&difference);) {
      record.live_ids.insert(record.last_deleted_id);
      record.last_deleted_id += difference;
    }
  }
  return records;
}

bool DeletionRecorder::request_record(const ReservationTable& table) {
  const std::string record =
      encode_deletions(find_volume_inventory(table).value_or(wire::VolumeInventory()));
  if (record.empty() || record == durable_record_) {
    return true;
  }
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    if (pending_writes_[drive_index]) {
      continue;
    }
    pending_writes_[drive_index] = true;
    drives_.write_deletions(drive_index, record, reactor_,
                            [this, drive_index, record](const Status& status) {
                              pending_writes_[drive_index] = false;
                              if (status.ok()) {
                                durable_record_ = record;
                                on_recorded_();
                              }
                            });
  }
  return false;
}

Status verify_deletions(const ReservationTable& table, const Drives& drives) {
  const std::optional<wire::VolumeInventory> inventory = find_volume_inventory(table);
  if (!inventory) {
    return {};
  }
  const std::set<VolumeId> live_ids = list_live_ids(*inventory);
  for (const DeletionRecord& record : load_deletion_records(drives)) {
    std::optional<VolumeId> deleted_id;
    if (record.last_deleted_id > inventory->last_volume_id()) {
      deleted_id = record.last_deleted_id;
    }
    for (const VolumeId id : live_ids) {
      deleted_id = record.is_deleted(id) ? id : deleted_id;
    }
    if (deleted_id) {
      return make_error(StatusCode::kFailedPrecondition,
                        "reservations.mdb is an old copy: it lacks the deletion of volume_id={}, "
                        "which the drives record; restore the current file",
                        *deleted_id);
    }
  }
  return {};
}

}  // namespace dyad::enclosure
