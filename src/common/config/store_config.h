// The store of format level 4 in the configuration: its geometry, drives, partitions and families.
// docs/store.md has the model, and store_edits.h the edits.
//
// Invariants, which validate_array_config checks:
// - A volume in the store belongs to one family, and a family to one partition.
// - Such a volume has the shard and the preferred slot of its partition (rule S1). It has no
//   extents, unless it is being converted.
// - Root extents and regions are aligned to allocation units, and overlap no other extent.
#pragma once

#include "common/config/array_config.h"
#include "common/format/reservation_ids.h"
#include "common/format/store_geometry.h"

namespace dyad {

constexpr size_t family_key_bytes = 64;
constexpr uint32_t max_partition_count = 1024;
// Of all partitions together. It bounds the size of the configuration.
constexpr uint32_t max_region_count = 4096;
// Two data columns and the parities, after the failure of one device (rule S3).
constexpr uint32_t min_parity_device_count = 5;

inline bool is_in_store(const wire::VolumeConfig& volume) {
  return volume.layout() == wire::VolumeConfig::STORE;
}
// These three also cover the volumes that are being converted (docs/conversion.md).
inline bool has_family(const wire::VolumeConfig& volume) {
  return volume.layout() != wire::VolumeConfig::HOME;
}
inline bool is_converting(const wire::VolumeConfig& volume) {
  return has_family(volume) && !is_in_store(volume);
}
inline bool is_served_from_store(const wire::VolumeConfig& volume) {
  return is_in_store(volume) || volume.layout() == wire::VolumeConfig::TO_HOME;
}

inline bool is_deleted(const wire::VolumeConfig& volume) { return volume.has_deletion(); }
// Returns the volumes that have reservations: config.volumes(), then the deleted ones.
std::vector<const wire::VolumeConfig*> list_stored_volumes(const wire::ArrayConfig& config);
inline int count_stored_volumes(const wire::ArrayConfig& config) {
  return config.volumes_size() + config.store().deleted_volumes_size();
}

StoreGeometry get_store_geometry(const wire::StoreConfig& store);
uint32_t count_devices(const wire::StoreConfig& store);

// These two return null if there is none.
const wire::PartitionConfig* find_partition(const wire::StoreConfig& store, PartitionId id);
const wire::FamilyConfig* find_family(const wire::StoreConfig& store, uint32_t family_id);

// `volume` must have a family in the valid `config`.
PartitionId get_partition_id(const wire::ArrayConfig& config, const wire::VolumeConfig& volume);

// Returns the extents of the partition's reservation: the root extent, then the regions.
std::vector<Extent> list_partition_extents(const wire::PartitionConfig& partition);

// Returns the total size of volumes that the store can hold: 80% of what parity, the spare space
// for one device, the partitions' working space and the reserve for a takeover leave.
uint64_t compute_usable_bytes(const wire::ArrayConfig& config);
// Returns how much of each drive the store needs for a usable capacity of `data_bytes`.
uint64_t compute_required_drive_bytes(const wire::ArrayConfig& config, uint64_t data_bytes);
// Returns how many regions no partition gets until a drive has failed, so that a rebuild has room.
// It is 0 without overcommitment or snapshots: the usable capacity already leaves that space.
size_t count_spare_regions(const wire::ArrayConfig& config);
uint64_t sum_volume_bytes(const wire::ArrayConfig& config);

std::string compute_key_check_value(std::string_view family_key);

// The parts of validate_array_config. A volume is checked after the store.
Status validate_store(const wire::ArrayConfig& config, uint64_t drive_bytes);
Status validate_store_volume(const wire::ArrayConfig& config, const wire::VolumeConfig& volume);

}  // namespace dyad
