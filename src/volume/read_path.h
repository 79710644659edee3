#pragma once

#include "cache/volume_log.h"
#include "volume/assignment.h"
#include "volume/shard_context.h"

namespace dyad {

// Serves an owned volume's reads (safety rule 5).
//
// A page's cached sectors are copied before the rest is read from the drives, so a concurrent
// checkpoint cannot take them away. No read completes without a round trip, begun after it arrived,
// that confirms the epoch: its own drive command, or else a probe of the second sink.
class ReadPath : private DriveCompletionHandler {
 public:
  // A read waits while it overlaps one of `blocking_writes`.
  ReadPath(ShardContext& shard, VolumeLog& log, const VolumeAssignment& assignment,
           const RequestList& blocking_writes, Callback<void()> on_progress);

  void start_read(IoRequest& request);
  // Continues the stalled reads. Returns whether any are left.
  bool poll();
  void abandon_requests();

  bool is_idle() const { return stalled_.empty() && in_flight_.empty(); }
  // Returns whether a write that bypasses the log could disturb or starve a read.
  bool conflicts_with(const IoRequest& write) const;

 private:
  // Consecutive uncached bytes of a request.
  struct Run {
    uint64_t start_bytes = 0;
    uint64_t length_bytes = 0;
  };

  void continue_read(IoRequest& request);
  bool gather_sectors(IoRequest& request);
  bool gather_page(IoRequest& request, Run& run);
  void read_from_drives(IoRequest& request, const Run& run);
  bool confirm_epoch(IoRequest& request);
  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;

  ShardContext& shard_;
  VolumeLog& log_;
  const VolumeAssignment& assignment_;
  const RequestList& blocking_writes_;
  Callback<void()> on_progress_;
  DrivePort port_;
  RequestList stalled_;    // Not fully issued. They may have drive commands in flight.
  RequestList in_flight_;  // Fully issued.
};

}  // namespace dyad
