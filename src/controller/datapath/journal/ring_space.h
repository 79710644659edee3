#pragma once

#include "controller/datapath/cache/volume_log.h"
#include "controller/datapath/drive_io/drive_port.h"

namespace dyad {

// Tracks the free part of a volume's journal ring, and deallocates what a checkpoint has released,
// so that a journal occupies the drives only while it is in use.
class RingSpace : private DriveCompletionHandler {
 public:
  RingSpace(const VolumeLog& log, DriveQueue& queue, const DriveTarget& target);

  // Returns the first LSN that must not be journaled yet.
  Lsn get_limit_lsn(Lsn journal_start_lsn) const;
  // Notes that the journal may hold records up to the log's last LSN.
  void mark_used() { used_end_lsn_ = log_.get_last_lsn() + 1; }

  // Starts a deallocation if one is due, and returns whether one is due or in flight.
  bool trim();

 private:
  void on_drive_completion(uint64_t end_lsn, DriveStatus status, Bytes data) override;

  const VolumeLog& log_;
  DrivePort port_;
  Lsn used_start_lsn_;
  Lsn used_end_lsn_ = 0;
  // The first LSN of a deallocation that may still take effect.
  std::optional<Lsn> trim_start_lsn_;
  uint32_t command_count_ = 0;
};

}  // namespace dyad
