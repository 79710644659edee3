#pragma once

#include "controller/failover/array_state.h"
#include "controller/store/format/version_assignment.h"

namespace dyad {

// Returns the snapshots, clones and restores of one partition.
VersionAssignment make_version_assignment(const ArrayState& state, PartitionId partition_id);

}  // namespace dyad
