// The partitions' part in the transactions of transition.h (rule S1).
//
// Invariants:
// - A volume in the store is given only to the boot that holds its partition after the transaction.
// - When a partition changes its holder, each of its volumes moves with it or is offline. An
//   offline volume keeps its reservation, so another cache stays eligible. If that names a running
//   boot, the boot has been fenced, and exits.
// - An idle partition, whose holder holds none of its volumes, is taken without a fence or a drain.
#pragma once

#include "controller/failover/volume_planner.h"

namespace dyad {

// Adds the steps that are due for the partitions and for their volumes.
void add_partition_steps(const ArrayState& state, const Observations& self,
                         const VolumePlanner& planner, Transition& transition);

// Adds what `config` changes in the partitions' reservations. An idle partition that gets a volume
// moves to that volume's first holder.
void add_partition_reservations(const ArrayState& state, const Observations& self,
                                const wire::ArrayConfig& config, Transition& transition);

// Returns the partitions that the session's peer must hand over, so that this boot can take over
// one of their offline volumes. The volumes return by failback once they are all in sync.
std::vector<PartitionId> list_partitions_to_request(const ArrayState& state,
                                                    const Observations& self);

}  // namespace dyad
