// The entries of a ring's descriptor area (common/format/volume_layout.h). The entry at an LSN's
// position is that record's descriptor, a commit mark, or stale.
#pragma once

#include <array>

#include "common/format/volume_layout.h"
#include "controller/datapath/journal/commit_mark.h"

namespace dyad {

constexpr uint32_t descriptors_per_sector = sector_bytes / descriptor_bytes;
using DescriptorSector = std::array<RecordDescriptor, descriptors_per_sector>;

// Returns the position of a commit mark for a log that ends at `last_lsn`. It is in the next page,
// so that one damaged block cannot destroy a record and its mark. It is last in its sector, so the
// first descriptor of that sector erases it.
constexpr Lsn get_commit_mark_position(Lsn last_lsn) {
  return round_up(last_lsn + 1, journal_capacity_granularity) + descriptors_per_sector - 1;
}

}  // namespace dyad
