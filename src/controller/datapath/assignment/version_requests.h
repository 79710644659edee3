// What the control plane asks of the owners of volumes in the store, for snapshots (rule S11).
//
//   append_barriers -> (every member of the group has succeeded) -> release_barriers -> publication
//
// The transaction that publishes a FrozenVersion must check that the volume still has its epoch,
// and that the attempt is above the volume's settled_attempt_id, and must raise that.
//
// Every callback runs once. An error is `unavailable` if a new attempt may succeed, as when this
// controller does not serve the volume, or no longer does.
#pragma once

#include "common/base/callback.h"
#include "common/base/status.h"
#include "common/base/time.h"
#include "controller/store/format/version_assignment.h"

namespace dyad {

// From the request for a barrier on, a volume starts no write for at most this long.
constexpr Duration max_barrier_hold_duration = 250ms;

struct BarrierRequest {
  AttemptId attempt_id = 0;
  std::vector<VolumeId> volume_ids;  // Distinct. A volume takes part in one attempt at a time.
};

struct FrozenVersion {
  VolumeId volume_id = 0;
  Epoch epoch = 0;
  VersionId version_id = 0;

  bool operator==(const FrozenVersion&) const = default;
};

// It ends once the version is stored: the volume's checkpoint has passed its barrier. Until then,
// destage of the records before the barrier is urgent.
struct VersionWait {
  VolumeId volume_id = 0;
  VersionId version_id = 0;
  Callback<void(Status)> on_done;
};

}  // namespace dyad
