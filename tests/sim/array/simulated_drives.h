// Sparse drives with a volatile write cache.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "common/base/limits.h"
#include "common/format/extent.h"
#include "sim/runtime/random.h"

namespace dyad::sim {

class SimulatedDrives {
 public:
  void read_range(const DriveRange& range, MutableBytes output) const;
  void write_range(const DriveRange& range, Bytes data);
  void zero_range(const DriveRange& range);
  // Inverts one random bit of the range, durably.
  void corrupt_range(const DriveRange& range, Random& random);
  // Returns the length of the range's prefix that has no data.
  uint64_t count_hole_bytes(const DriveRange& range) const;
  bool contains_sector(Bytes contents) const;
  // Makes the current contents of the range durable.
  void sync_range(const DriveRange& range);

  // `source` is an earlier copy of this object.
  void copy_drive(uint32_t drive_index, const SimulatedDrives& source) {
    drives_.at(drive_index) = source.drives_.at(drive_index);
  }

  // Identifies the changes made so far.
  uint64_t get_change_sequence() const { return change_sequence_; }
  // Makes the drive's changes up to `change_sequence` durable.
  void sync_drive(uint32_t drive_index, uint64_t change_sequence);
  // Each unsynced change of each sector survives with probability `survival_percent`, and the
  // result is durable. Returns the number of sectors that lost their latest contents.
  size_t discard_write_cache(uint32_t drive_index, uint32_t survival_percent, Random& random);

 private:
  using SectorData = std::shared_ptr<std::array<std::byte, sector_bytes>>;  // Null means zeros.

  struct Sector {
    SectorData current;
    SectorData durable;
  };

  struct Change {
    uint64_t sequence;
    uint64_t offset_bytes;
    SectorData data;
  };

  struct Drive {
    std::map<uint64_t, Sector> sectors_by_offset;
    std::vector<Change> unsynced_changes;
  };

  void change_sector(Drive& drive, uint64_t offset_bytes, SectorData data);

  std::array<Drive, drive_count> drives_;
  uint64_t change_sequence_ = 0;
};

}  // namespace dyad::sim
