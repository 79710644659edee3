// An owner's part in its volume's conversion: the copy, and then the drain for the switch. The
// coordinator stores the cursor, and switches or cancels (failover/conversion_transition.h).
//
// Invariant: while this exists, the checkpoint passes no record that the target lacks, even after a
// failure. Until the cancellation is stored, the next owner would trust the cursor.
#pragma once

#include "controller/datapath/conversion/switch_gate.h"
#include "controller/datapath/conversion/volume_copier.h"

namespace dyad {

class VolumeConversion {
 public:
  struct Services {
    CopierServices shard;
    BackingStore& store;
    Callback<std::unique_ptr<CopyTarget>()> open_target;
    Callback<bool()> has_write_through;
    Callback<bool()> is_idle;      // No request is in progress.
    Callback<void()> on_progress;  // It makes the shard poll the volume.
  };

  VolumeConversion(Services services, VolumeLog& log, const VolumeAssignment& assignment);
  VolumeConversion(const VolumeConversion&) = delete;
  VolumeConversion& operator=(const VolumeConversion&) = delete;
  ~VolumeConversion();

  void follow_assignment();
  const SwitchGate& get_gate() const { return gate_; }
  ConversionProgress get_progress() const;

 private:
  void tick();
  void update_gate();

  Services services_;
  VolumeLog& log_;
  const VolumeAssignment& assignment_;
  SwitchGate gate_;
  bool has_failed_ = false;
  std::optional<VolumeCopier> copier_;  // Empty while write-throughs end, and after a failure.
  const std::unique_ptr<Timer> timer_;
};

}  // namespace dyad
