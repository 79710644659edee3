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

#include "common/base/bytes.h"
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

// Reads whole pages of a retained version of the volume's family, after a VersionWait of its own.
// It fails with `not_found` if the version is deleted, and with `data_loss` at a lost sector.
struct VersionRead {
  static constexpr size_t max_page_count = 256;

  VolumeId volume_id = 0;
  VersionId version_id = 0;
  uint64_t offset_bytes = 0;
  MutableBytes destination;  // It must stay valid until `on_done` runs.
  Callback<void(Status)> on_done;
};

}  // namespace dyad
