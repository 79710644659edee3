#include "enclosure/server/deleted_volumes.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <set>

#include "common/base/check.h"
#include "common/base/log.h"
#include "common/config/volume_edits.h"
#include "enclosure/server/system_volume.h"

namespace dyad::enclosure {
namespace {

// Every ID up to `last_deleted_id` is deleted, except for `live_ids`.
struct DeletionRecord {
  VolumeId last_deleted_id = 0;
  std::set<VolumeId> live_ids;

  bool is_deleted(VolumeId id) const { return id <= last_deleted_id && !live_ids.contains(id); }
};

// Returns the differences between the ascending live IDs and then the last deleted one, as varints.
// The result is empty if no volume was ever deleted.
std::string encode_deletions(const wire::ArrayConfig& config) {
  std::set<VolumeId> ids;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    ids.insert(volume.id());
  }
  VolumeId last_deleted_id = config.last_volume_id();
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

}  // namespace

bool DeletionRecorder::request_record(const ReservationTable& table) {
  const std::string record =
      encode_deletions(parse_system_volume(table).value_or(wire::ArrayConfig()));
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
  const StatusOr<wire::ArrayConfig> config = parse_system_volume(table);
  if (!config.ok() || !table.reservations.contains(system_volume_id)) {
    return {};
  }
  for (const DeletionRecord& record : load_deletion_records(drives)) {
    std::optional<VolumeId> deleted_id;
    if (record.last_deleted_id > config->last_volume_id()) {
      deleted_id = record.last_deleted_id;
    }
    for (const wire::VolumeConfig& volume : config->volumes()) {
      deleted_id = record.is_deleted(volume.id()) ? volume.id() : deleted_id;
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

std::vector<VolumeId> apply_deletions(const Drives& drives, ReservationTable& table) {
  StatusOr<wire::ArrayConfig> config = parse_system_volume(table);
  if (!config.ok() || !table.reservations.contains(system_volume_id)) {
    return {};
  }
  std::vector<VolumeId> removed_ids;
  for (const DeletionRecord& record : load_deletion_records(drives)) {
    config->set_last_volume_id(std::max(config->last_volume_id(), record.last_deleted_id));
    for (int index = config->volumes_size() - 1; index >= 0; --index) {
      if (const wire::VolumeConfig volume = config->volumes(index);
          record.is_deleted(volume.id())) {
        log_warning("removing volume '{}', which was deleted after this copy of the store was made",
                    volume.name());
        CHECK(delete_volume(*config, volume.name(), /*force=*/true).ok());
        table.reservations.erase(volume.id());
        removed_ids.push_back(volume.id());
      }
    }
  }
  table.reservations.at(system_volume_id).value = config->SerializeAsString();
  return removed_ids;
}

}  // namespace dyad::enclosure
