// The part of a BackingStore that has snapshots (rule S11). Its volume's owner appends the
// barriers.
#pragma once

#include <optional>

#include "controller/datapath/assignment/version_requests.h"

namespace dyad {

enum class VersionState : uint8_t {
  stored,   // It is frozen and not deleted, and the checkpoint has passed its barrier.
  pending,  // It is not stored yet, or the store is opening.
  absent,   // It is deleted, or not frozen.
};

class VersionStore {
 public:
  virtual ~VersionStore() = default;

  // See VolumeVersions. It changes only with the volume's assignment.
  virtual bool is_restoring() const = 0;
  // Returns the version of the log's next record, or nullopt while the store is opening.
  virtual std::optional<VersionId> get_head_version() const = 0;
  // Returns whether that record would change a snapshot, whose barrier a recovery has lost.
  virtual bool lacks_barrier() const = 0;
  // Returns the version that the next barrier begins, or nullopt if that must wait.
  virtual StatusOr<std::optional<VersionId>> reserve_version() = 0;
  // Call it with each barrier that may be published. Unless drop_version follows, the version is
  // not deleted until the attempt is settled or the epoch has ended.
  virtual void keep_version(AttemptId attempt_id, VersionId version_id) = 0;
  virtual void drop_version(VersionId version_id) = 0;

  // Unless the version is stored, this makes destage up to its barrier urgent.
  virtual VersionState prepare_version(VersionId version_id) = 0;
};

}  // namespace dyad
