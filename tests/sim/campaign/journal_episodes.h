// Episodes in which the journal is the only copy of acknowledged writes. Each needs a settled
// array, and leaves one.
#pragma once

#include "sim/campaign/fault_injector.h"

namespace dyad::sim {

// In a smaller ring, the position of a commit mark can still be in use or be deallocated.
constexpr uint64_t damage_episode_ring_capacity = 1024;

// Damages one sector of an idle solo owner's journal, and reads everything from its partner before
// the owner returns with the only good copy.
Status run_journal_damage_episode(SimulatedArray& array, Workload& workload,
                                  FaultInjector& injector);

// Returns whether the array promises to survive a power loss of all machines without its caches.
bool is_protected_by_journal(SimulatedArray& array);

// Cuts the power of all three machines in a random order, among other faults, and again during the
// recovery. `wait_for_next_fault` runs the array under load.
Status run_power_loss_episode(SimulatedArray& array, Workload& workload, FaultInjector& injector,
                              absl::FunctionRef<Status()> wait_for_next_fault);

}  // namespace dyad::sim
