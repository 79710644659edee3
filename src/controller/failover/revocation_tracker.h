#pragma once

#include "controller/datapath/guards/revocations.h"
#include "controller/failover/array_state.h"

namespace dyad {

// Derives every volume's revocations from the succession of states (safety rule 14). Both
// controllers do so, which is why revocations need not be stored or handed over.
//
// Invariant: for each revocation that has completed, the volume's owner has one here at the same or
// a later generation. Where this controller may have missed one, it revokes all hosts.
class RevocationTracker {
 public:
  explicit RevocationTracker(BootId boot_id) : boot_id_(boot_id) {}

  void update_state(const ArrayState& state);

  // Returns no revocations for a volume that is not in the last state.
  const Revocations& get_revocations(VolumeId volume_id) const;
  // Returns whether the volume's size, limits, reservations or hosts' access changed at
  // `generation` or later.
  bool has_changed_since(VolumeId volume_id, uint64_t generation) const;

  void check_invariants() const;

 private:
  struct TrackedVolume {
    const wire::VolumeConfig* config = nullptr;  // In config_.
    Epoch owned_epoch = 0;                       // 0 unless this boot holds the volume.
    SessionId mirror_session_id = 0;             // 0 unless the volume is mirrored.
    uint64_t change_generation = 0;
    Revocations revocations;
  };
  struct HostChange;

  std::vector<HostChange> list_host_changes(const wire::ArrayConfig& config) const;
  static void record_changes(TrackedVolume& tracked, const wire::VolumeConfig& config,
                             const std::vector<HostChange>& host_changes, uint64_t generation);

  const BootId boot_id_;
  uint64_t generation_ = 0;
  std::shared_ptr<const wire::ArrayConfig> config_;
  std::map<VolumeId, TrackedVolume> volumes_;
};

}  // namespace dyad
