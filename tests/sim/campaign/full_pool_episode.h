// An overcommitted pool of format level 4 that hosts fill until it refuses their writes.
#pragma once

#include "sim/array/administrator.h"

namespace dyad::sim {

// Returns whether the pool can be filled in about a second of CPU time, and the map has its real
// shape. The map's reserve does not cover leaves of 16 records, or merge steps of two leaves.
bool can_fill_pool(const SimulatedArray& array);

// Fills the pool through a new volume, and calls `run_faults` while any write may be refused. It
// then verifies that volume, and discards or deletes it. All writes must then succeed again.
Status run_full_pool_episode(SimulatedArray& array, Workload& workload,
                             Administrator& administrator, absl::FunctionRef<Status()> run_faults);

}  // namespace dyad::sim
