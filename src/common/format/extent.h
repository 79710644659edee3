#pragma once

#include <cstdint>

namespace dyad {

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
