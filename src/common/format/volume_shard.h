#pragma once

#include "common/base/ids.h"

namespace dyad {

// Both controllers must agree on this, so it is part of the mirror protocol. Consecutive volumes
// alternate between the controllers, so each shard takes them in pairs. It also gives the shard of
// a partition, which is that of its volumes.
constexpr uint32_t get_volume_shard_index(VolumeId volume_id, uint32_t shard_count) {
  return volume_id / 2 % shard_count;
}

}  // namespace dyad
