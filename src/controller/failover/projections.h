// What the array's state means for the shards, for hosts and for administrators.
#pragma once

#include "controller/control_plane/control_plane.h"
#include "controller/failover/revocation_tracker.h"
#include "controller/failover/transition.h"
#include "controller/frontend/common/catalog.h"

namespace dyad {

// Returns the assignments in ascending order of volume ID.
std::vector<VolumeAssignment> make_assignments(const ArrayState& state,
                                               const Observations& observations,
                                               const RevocationTracker& revocations,
                                               bool may_hand_over);

Catalog make_catalog(const ArrayState& state, const Observations& observations, bool is_isolated);

wire::StoreReport make_store_report(const ShardReport& shards,
                                    const std::vector<PartitionId>& requested_partition_ids);

// Fills in view.volumes, view.state and, as far as ownership decides it, view.balanced.
void describe_volumes(const ArrayState& state, const Observations& observations, ArrayView& view);

}  // namespace dyad
