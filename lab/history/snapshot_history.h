// Expresses snapshots and clones as operations, so that check_histories checks them with the hosts'
// histories. docs/history.md has the model.
#pragma once

#include "lab/history/history.h"

namespace dyad::history {

// What consecutive sectors of a volume held.
struct VolumeImage {
  VolumeIdentity volume;
  uint64_t first_sector = 0;
  std::vector<SectorRun> contents;
};

struct ObservedSnapshot {
  TimePoint request_time;
  TimePoint reply_time;              // Or a later time at which the snapshot existed.
  std::vector<VolumeImage> members;  // Those that were read, as images of their source volumes.
};

// Each snapshot becomes a read of its members. That begins no earlier than any write that a member
// has, so no member may lack a write that was acknowledged before another member's was issued.
// Each of `initial_images`, which are those of clones, becomes writes before all other operations.
// A restored volume counts as a clone, and needs a new key.
StatusOr<MemoryHistory> make_snapshot_history(HistorySources sources,
                                              std::vector<ObservedSnapshot> snapshots,
                                              std::span<const VolumeImage> initial_images);

}  // namespace dyad::history
