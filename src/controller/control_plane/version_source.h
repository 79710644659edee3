// How a mutation gets versions from the volumes' owners (rule S11).
//
// A mutation cannot wait. If it lacks a version, it fails, and leaves its need here.
// ControlPlane::update_versions then meets the need, and runs the mutation again. So the same code
// checks a command before any host waits for it, and in the transaction that applies it.
#pragma once

#include <set>

#include "common/config/snapshot_edits.h"

namespace dyad {

struct ArrayView;

using SnapshotMembers = std::vector<wire::SnapshotMember>;

// It is used on the control reactor, for one command.
class VersionSource {
 public:
  struct Need {
    // Without version_ids, the volumes need one attempt's barriers. With them, those versions must
    // be stored.
    std::vector<VolumeId> volume_ids;
    std::vector<uint32_t> version_ids;
    // The attempt's ID must exceed it.
    uint64_t settled_attempt_id = 0;
  };
  struct Attempt {
    uint64_t id = 0;
    // One of each for each volume of the need.
    std::vector<Epoch> epochs;
    std::vector<uint32_t> version_ids;
  };

  // Returns versions of `volumes` from one instant since the command began, and settles their
  // attempt in `config`. So they are deleted unless the same transaction makes use of them.
  // `volumes` ascend by ID.
  StatusOr<SnapshotMembers> freeze_volumes(const ArrayView& view, wire::ArrayConfig& config,
                                           const VolumeList& volumes);
  // Fails until the volumes' checkpoints have passed these versions.
  Status require_stored_versions(const SnapshotMembers& members);

  const std::optional<Need>& get_need() const { return need_; }
  void clear_need() { need_.reset(); }
  // These two report that a need has been met.
  void record_attempt(Attempt attempt) { attempt_ = std::move(attempt); }
  void record_stored_versions(const Need& need);

 private:
  // A barrier is void after a change of any of these.
  struct Member {
    VolumeId volume_id = 0;
    uint32_t restore_count = 0;
    bool is_restoring = false;

    bool operator==(const Member&) const = default;
  };

  bool is_attempt_valid(const ArrayView& view, const VolumeList& volumes) const;

  std::optional<Need> need_;
  std::vector<Member> members_;  // Of the last need for barriers.
  std::optional<Attempt> attempt_;
  std::set<std::pair<VolumeId, uint32_t>> stored_versions_;
};

}  // namespace dyad
