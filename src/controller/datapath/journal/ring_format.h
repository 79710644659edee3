// The entries of a ring's descriptor area (common/format/volume_layout.h). The entry at an LSN's
// position is that record's descriptor, a commit mark, or stale.
#pragma once

#include <algorithm>
#include <array>

#include "common/format/volume_layout.h"
#include "controller/datapath/journal/commit_mark.h"

namespace dyad {

constexpr uint32_t descriptors_per_sector = sector_bytes / descriptor_bytes;
using DescriptorSector = std::array<RecordDescriptor, descriptors_per_sector>;

// Returns the position of a commit mark for a log that ends at `last_lsn`. It is far enough ahead
// that a later mark is durable before a descriptor erases it, and that one damaged block cannot
// destroy a record and its mark. RingSpace trims no position within a quarter of the `capacity`.
constexpr Lsn get_commit_mark_position(Lsn last_lsn, uint64_t capacity) {
  return round_up(last_lsn + std::min<uint64_t>(capacity / 4, 1024), journal_capacity_granularity) -
         1;
}

}  // namespace dyad
