// Pure edits of the store's configuration. An edit that fails changes nothing.
#pragma once

#include <map>

#include "common/config/store_config.h"

namespace dyad {

struct StoreSpec {
  uint64_t drive_bytes = 0;               // The store uses this much of each drive.
  std::optional<StoreGeometry> geometry;  // The default is StoreGeometry::choose(drive_bytes).
  // The device of each drive. By default, each drive is a device.
  std::vector<uint32_t> device_indexes;
  bool allows_overcommitment = false;
};

// Returns the spec for all the space of an enclosure whose table has `drive_bytes`.
// `block_device_count` is 0 for drive files.
StoreSpec build_store_spec(uint64_t drive_bytes, size_t block_device_count);

// Raises `config` to format level 4, and adds two partitions for each shard, with their first
// regions. Volumes that are created later are in the store. See also common/config/parity.h.
Status create_store(wire::ArrayConfig& config, const StoreSpec& spec);

// Fails with kResourceExhausted if sizes of `total_bytes` need overcommitment, and that is off.
Status check_capacity(const wire::ArrayConfig& config, uint64_t total_bytes);
// Without a store, it decides whether an activation may create an overcommitted one.
Status set_overcommitment(wire::ArrayConfig& config, bool is_allowed);

// What the controllers have last measured.
struct PartitionLoad {
  double load_percent = 0;  // Of one core.
  uint64_t free_bytes = 0;
};
using PartitionLoads = std::map<PartitionId, PartitionLoad>;

// Returns the lowest unused ID of the partition's shard.
VolumeId get_next_volume_id(const wire::ArrayConfig& config, PartitionId partition_id);

// Adds a family with a new key for `volume`. `family_id` is above all others.
void create_family(wire::ArrayConfig& config, wire::VolumeConfig& volume, uint32_t family_id,
                   PartitionId partition_id, RandomSource fill_random);
// Chooses a partition for the new `volume`, and adds a family with a new key. It sets the volume's
// store fields and preferred slot, and raises its ID to one of the partition's shard. `slot` pins
// it.
Status add_family(wire::ArrayConfig& config, wire::VolumeConfig& volume, std::optional<Slot> slot,
                  const PartitionLoads& loads, RandomSource fill_random);
// Removes each family that has no volume, not even a deleted one, with its key.
void remove_unused_families(wire::ArrayConfig& config);

// Also sets the preferred slot of the partition's volumes.
void move_partition(wire::ArrayConfig& config, PartitionId id, Slot preferred_slot);
// The load never moves a pinned partition.
void set_partition_pinned(wire::ArrayConfig& config, PartitionId id, bool is_pinned);

// Returns the regions that can be granted, in ascending order.
std::vector<Extent> list_free_regions(const wire::ArrayConfig& config);

}  // namespace dyad
