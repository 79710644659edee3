#include "common/format/volume_layout.h"

#include <algorithm>

#include "common/base/check.h"

namespace dyad {
namespace {

// Returns how many of the bytes below `address` are on the drive.
uint64_t count_bytes_on_drive(uint64_t address, uint32_t drive_index) {
  const uint64_t unit_start = drive_index * stripe_unit_bytes;
  return address / stripe_bytes * stripe_unit_bytes +
         std::clamp(address % stripe_bytes, unit_start, unit_start + stripe_unit_bytes) -
         unit_start;
}

}  // namespace

DriveRange VolumeLayout::map_prefix(uint64_t address, uint64_t length_bytes) const {
  const auto drive_index = static_cast<uint32_t>(address / stripe_unit_bytes % drive_count);
  uint64_t offset = count_bytes_on_drive(address, drive_index);
  auto extent = extents.begin();
  for (; extent != extents.end() && offset >= extent->length_bytes; ++extent) {
    offset -= extent->length_bytes;
  }
  CHECK(extent != extents.end());
  return {.drive_index = drive_index,
          .offset_bytes = extent->offset_bytes + offset,
          .length_bytes = std::min(length_bytes, stripe_unit_bytes - address % stripe_unit_bytes)};
}

std::vector<DriveRange> VolumeLayout::map_range(uint64_t address, uint64_t length_bytes) const {
  std::vector<DriveRange> ranges;
  uint64_t extent_start = 0;
  for (const Extent& extent : extents) {
    const uint64_t extent_end = extent_start + extent.length_bytes;
    for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
      const uint64_t start = std::max(extent_start, count_bytes_on_drive(address, drive_index));
      const uint64_t end =
          std::min(extent_end, count_bytes_on_drive(address + length_bytes, drive_index));
      if (start < end) {
        ranges.push_back({.drive_index = drive_index,
                          .offset_bytes = extent.offset_bytes + start - extent_start,
                          .length_bytes = end - start});
      }
    }
    extent_start = extent_end;
  }
  return ranges;
}

}  // namespace dyad
