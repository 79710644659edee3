#pragma once

#include <bitset>

#include "common/base/limits.h"

namespace dyad {

using DriveMask = std::bitset<drive_count>;

// Returns the drives whose index satisfies `predicate`.
template <typename Predicate>
DriveMask select_drives(Predicate predicate) {
  DriveMask drives;
  for (uint32_t index = 0; index < drive_count; ++index) {
    drives[index] = predicate(index);
  }
  return drives;
}

}  // namespace dyad
