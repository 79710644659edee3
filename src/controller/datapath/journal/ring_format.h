// The entries of a ring's descriptor area (common/format/volume_layout.h). The entry at an LSN's
// position is that record's descriptor, a commit mark, or stale.
#pragma once

#include <array>

#include "common/format/record.h"
#include "common/format/volume_layout.h"

namespace dyad {

constexpr uint32_t descriptors_per_sector = sector_bytes / descriptor_bytes;
using DescriptorSector = std::array<RecordDescriptor, descriptors_per_sector>;

// Returns the position of a commit mark for a log that ends at `last_lsn`. It is in the next page,
// so that one damaged block cannot destroy a record and its mark. It is last in its sector, so the
// first descriptor of that sector erases it.
constexpr Lsn get_commit_mark_position(Lsn last_lsn) {
  return round_up(last_lsn + 1, journal_capacity_granularity) + descriptors_per_sector - 1;
}

// A commit mark is a descriptor with no kind, so releases that know no marks skip it.
inline RecordDescriptor make_commit_mark(VolumeId volume_id, Epoch epoch, Lsn position,
                                         Lsn commit_lsn) {
  RecordDescriptor mark{.lsn = position,
                        .volume_id = volume_id,
                        .epoch = epoch,
                        .commit_distance = position - commit_lsn};
  mark.update_checksum();
  return mark;
}

inline bool is_commit_mark(const RecordDescriptor& entry, VolumeId volume_id, Lsn position) {
  return entry.kind == RecordKind() && entry.commit_distance > 0 &&
         entry.commit_distance <= position &&
         entry ==
             make_commit_mark(volume_id, entry.epoch, position, position - entry.commit_distance);
}

}  // namespace dyad
