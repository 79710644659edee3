#pragma once

#include "common/format/record.h"

namespace dyad {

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
