// Pure edits that take an array from format level 3 to the store, and back (docs/conversion.md).
// An edit that fails changes nothing.
//
//   HOME --begin--> TO_STORE --finish--> STORE --begin--> TO_HOME --finish--> HOME
//
// cancel_conversion reverses a begin.
#pragma once

#include "common/config/volume_edits.h"

namespace dyad {

enum class ConversionDirection : uint8_t { none, to_store, to_home };

// It is `to_home` while a rollback has announced a lower level, and `none` while that rollback is
// paused or blocked, or the array has no store.
ConversionDirection get_conversion_direction(const wire::ArrayConfig& config);
// Returns the direction in which `volume` is being copied.
ConversionDirection get_copy_direction(const wire::VolumeConfig& volume);
// Returns whether `volume` has yet to be switched in `direction`, which is not `none`.
bool needs_conversion(const wire::VolumeConfig& volume, ConversionDirection direction);
// Returns whether the journal pool is all that is left of format level 3.
bool needs_pool_release(const wire::ArrayConfig& config);
bool has_unfinished_conversion(const wire::ArrayConfig& config);

// As create_store, for an array with volumes.
Status activate_store(wire::ArrayConfig& config, StoreSpec spec);
// The store must have no family.
void remove_store(wire::ArrayConfig& config);

// Gives the volume at `index`, whose layout is HOME, a new family in `partition_id`. The partition
// has the volume's shard and preferred slot.
Status begin_conversion_to_store(wire::ArrayConfig& config, int index, PartitionId partition_id,
                                 RandomSource fill_random);
// Gives the volume at `index`, whose layout is STORE, its extents, and the array a journal pool.
// Fails with kResourceExhausted if the free space is too small or too fragmented.
Status begin_conversion_to_home(wire::ArrayConfig& config, int index);
// These two drop the side that the volume is not served from afterwards.
void finish_conversion(wire::ArrayConfig& config, VolumeId volume_id);
void cancel_conversion(wire::ArrayConfig& config, VolumeId volume_id);

}  // namespace dyad
