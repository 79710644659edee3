// Where the drives are on their media. Nothing ever moves, so growth appends to each medium:
//
//   file:    | sectors | label | copy of the store | first growth | second growth | ...
//   device:  | signature | drive | label | drive | label | first growth of each drive | ...
//
// On a device, a drive's copy of the store takes the end of its sectors as formatted. Below format
// level 4 there is neither a copy nor growth.
#pragma once

#include "enclosure/server/storage.h"

namespace dyad::enclosure {

// The size of a device's areas for the signature and for each label.
constexpr uint64_t device_area_bytes = mib;

// Returns the length of a drive's copy of the store. In a file, the label's page completes the
// area.
constexpr uint64_t get_copy_bytes(uint64_t formatted_drive_bytes) {
  return get_store_copy_area_bytes(formatted_drive_bytes) - page_bytes;
}

struct MediaSpec {
  std::string directory;     // It holds the store, and the drive files.
  uint64_t drive_bytes = 0;  // Of each drive file.
  // If there are any, these block devices hold the drives, and their size sets the drives' size.
  std::vector<std::string> devices;

  uint32_t count_media() const {
    return devices.empty() ? drive_count : static_cast<uint32_t>(devices.size());
  }
  std::string get_medium_path(uint32_t medium_index) const;
  // Drive N is on medium N % count_media(), so neighboring drives are on different devices.
  std::vector<uint32_t> list_drives(uint32_t medium_index) const;
};

std::string get_drive_path(const std::string& directory_path, uint32_t drive_index);

struct DriveLayout {
  struct Piece {
    Extent extent;
    uint64_t medium_offset = 0;
  };

  // Returns where the medium has the longest contiguous prefix of `extent`. The result is empty if
  // the drive ends before it.
  Extent map_prefix(const Extent& extent) const;

  std::vector<Piece> pieces;  // They are adjacent on the drive, from offset 0.
  uint64_t copy_offset = 0;
  uint64_t medium_bytes = 0;  // The medium needs at least this size.
};

// What formatting has fixed.
struct MediaGeometry {
  uint64_t drive_bytes = 0;
  uint32_t device_count = 0;  // 0 for drive files.

  uint64_t get_drives_per_medium() const;
  uint64_t get_start_offset(uint32_t drive_index) const;
  uint64_t get_formatted_bytes() const;  // Of each medium.
  // Returns nullopt if the drives are too small for a copy.
  std::optional<uint64_t> find_copy_offset(uint32_t drive_index) const;

  // The rest requires room for a copy. `drive_sizes` are those of a DriveUse.
  uint64_t get_initial_capacity() const;
  DriveLayout compute_layout(uint32_t drive_index, std::span<const uint64_t> drive_sizes) const;
  // Returns the largest size that can follow those of `layout` on a medium of `medium_bytes`.
  uint64_t compute_max_drive_bytes(const DriveLayout& layout, uint64_t medium_bytes) const;
};

}  // namespace dyad::enclosure
