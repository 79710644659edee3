// Stores what the partitions' holders have learned about the drives: which to fail, how far the
// rebuild has restored their protection, and the results of their scrubs.
#pragma once

#include "controller/failover/transition.h"

namespace dyad {

DriveSet make_drive_set(const wire::StoreConfig& store);

// Plans one transaction for all partitions in `progress`. The result is empty if none is due.
// With `unix_time`, it also starts a scrub that is due.
Transition plan_drive_change(const ArrayState& state, BootId boot_id,
                             const std::vector<PartitionProgress>& progress,
                             std::optional<std::chrono::seconds> unix_time);

}  // namespace dyad
