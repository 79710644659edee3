#pragma once

#include "common/base/ids.h"

namespace dyad {

// How many pages of some volumes are known to be lost, and the address of one of them.
struct LostBlocks {
  uint64_t count = 0;
  VolumeId volume_id = 0;
  uint64_t offset_bytes = 0;

  LostBlocks& operator+=(const LostBlocks& other) {
    return *this = count == 0 ? other : LostBlocks{count + other.count, volume_id, offset_bytes};
  }
};

}  // namespace dyad
