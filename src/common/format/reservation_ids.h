// How the IDs of reservations are divided. In ascending order: the system volume, the volumes, the
// partitions of the store, and the two halves of the journal pool.
#pragma once

#include "common/base/ids.h"

namespace dyad {

using PartitionId = VolumeId;

constexpr PartitionId first_partition_id = 0xffff0000;
constexpr VolumeId max_volume_id = first_partition_id - 1;
// No new volume gets a higher ID, because the keys of the block map have 30 bits for it.
constexpr VolumeId max_new_volume_id = (1U << 30) - 2;
constexpr VolumeId first_pool_half_id = UINT32_MAX - 1;

constexpr VolumeId get_pool_half_id(Slot slot) {
  return first_pool_half_id + static_cast<VolumeId>(slot);
}

constexpr bool is_volume(VolumeId id) { return id != system_volume_id && id <= max_volume_id; }
constexpr bool is_partition(VolumeId id) {
  return id >= first_partition_id && id < first_pool_half_id;
}
constexpr bool is_pool_half(VolumeId id) { return id >= first_pool_half_id; }

}  // namespace dyad
