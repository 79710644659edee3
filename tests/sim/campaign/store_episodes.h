// What a seed adds at format level 4.
#pragma once

#include "sim/array/store_faults.h"
#include "sim/campaign/fault_injector.h"

namespace dyad::sim {

// Puts the volumes of `options` in a store with a tiny geometry. Half of the pools are the smallest
// whose usable capacity covers what the workload can write.
void draw_store_options(Random& random, bool has_mixed_traffic, ArrayOptions& options);
// Returns whether a seed of format level 4 has snapshots, clones and restores.
bool has_snapshots(const ArrayOptions& options);
std::string describe_store(const StoreSpec& store);

// Gives one of the drives of `faults` a random fault, and returns its index.
uint32_t impair_faulty_drive(SimulatedArray& array, const StoreFaults& faults);

// Fills every volume, and overwrites it without a fault, so that the collector has work.
Status run_aging_episode(SimulatedArray& array, Workload& workload);

// The drives of `faults` fail, hang, slow down or are removed, and either return or are rebuilt and
// replaced. All I/O completes meanwhile, also across a takeover, and a start of the enclosure
// without its store. The pool may then grow, and a scrub finds nothing lost.
Status run_failed_drive_episode(SimulatedArray& array, Workload& workload,
                                Administrator& administrator, FaultInjector& injector,
                                const StoreFaults& faults);

}  // namespace dyad::sim
