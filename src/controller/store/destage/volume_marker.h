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

// A volume that is left offline keeps its epoch when its partition moves. So the write also names
// the partition, whose next holder may continue from a root that lacks this checkpoint (rule S6).
class EnclosureVolumeMarker final : public VolumeMarker, private DriveCompletionHandler {
 public:
  // `target` has the volume's ID and epoch, and outlives this object.
  EnclosureVolumeMarker(DriveQueue& queue, const DriveTarget& target, VolumeId partition_id)
      : port_(queue, target, *this), partition_id_(partition_id) {}

  bool start_write(Lsn checkpoint_lsn, Callback<void(bool)> on_end) override {
    if (!port_.can_submit(1)) {
      return false;
    }
    on_end_ = std::move(on_end);
    port_.persist_checkpoint(checkpoint_lsn, 0, partition_id_);
    return true;
  }

 private:
  void on_drive_completion(uint64_t /*tag*/, DriveStatus status, Bytes /*data*/) override {
    std::exchange(on_end_, nullptr)(status == DriveStatus::ok);
  }

  DrivePort port_;
  const VolumeId partition_id_;
  Callback<void(bool)> on_end_;
};

}  // namespace dyad
