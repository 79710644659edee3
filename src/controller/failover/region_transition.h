// How regions move between the pool and the partitions. Only a partition's holder changes them.
//
// What the pool cannot grant is stored as the partition's missing_region_count. So the holders of
// all other partitions, on both controllers, learn of the shortage, and return what they can spare.
#pragma once

#include "controller/failover/transition.h"

namespace dyad {

// Plans one transaction for all partitions in `progress`. The result is empty if none is due.
// `time_since_change` runs from this boot's last such transaction.
Transition plan_region_change(const ArrayState& state, BootId boot_id,
                              const std::vector<PartitionProgress>& progress,
                              Duration time_since_change);

// Returns the partitions that `boot_id` holds. Every volume's log started above `initial_lsn`.
std::vector<PartitionAssignment> make_partition_assignments(const ArrayState& state, BootId boot_id,
                                                            Lsn initial_lsn = 0);

}  // namespace dyad
