#pragma once

#include <cstdint>

#include "common/base/bytes.h"

namespace dyad {

// The granularity of the controllers' extents, and the limit of one read or write of a drive.
constexpr uint64_t stripe_unit_bytes = 256 * kib;

// The same byte range on every drive.
struct Extent {
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;

  bool operator==(const Extent&) const = default;
};

// A byte range on one drive.
struct DriveRange {
  uint32_t drive_index = 0;
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;
};

}  // namespace dyad
