#pragma once

#include "common/base/callback.h"
#include "controller/datapath/drive_io/drive_port.h"

namespace dyad {

// The marker of a volume's own reservation, which is its persisted checkpoint_lsn (safety rule 3).
// Destroying it cancels the callback.
class VolumeMarker {
 public:
  virtual ~VolumeMarker() = default;

  // One write at a time. Returns false if none can begin now. Otherwise, `on_end` later gets
  // whether the marker is durable.
  virtual bool start_write(Lsn checkpoint_lsn, Callback<void(bool)> on_end) = 0;
};

class EnclosureVolumeMarker final : public VolumeMarker, private DriveCompletionHandler {
 public:
  // `target` has the volume's ID and epoch, and outlives this object.
  EnclosureVolumeMarker(DriveQueue& queue, const DriveTarget& target)
      : port_(queue, target, *this) {}

  bool start_write(Lsn checkpoint_lsn, Callback<void(bool)> on_end) override {
    if (!port_.can_submit(1)) {
      return false;
    }
    on_end_ = std::move(on_end);
    port_.persist_checkpoint(checkpoint_lsn, 0);
    return true;
  }

 private:
  void on_drive_completion(uint64_t /*tag*/, DriveStatus status, Bytes /*data*/) override {
    std::exchange(on_end_, nullptr)(status == DriveStatus::ok);
  }

  DrivePort port_;
  Callback<void(bool)> on_end_;
};

}  // namespace dyad
