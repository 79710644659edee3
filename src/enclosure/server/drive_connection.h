#pragma once

#include <deque>

#include "enclosure/server/completion_throttle.h"
#include "enclosure/server/drive_core.h"
#include "enclosure/server/sync_tracker.h"

namespace dyad::enclosure {

// Executes one connection's drive commands.
//
// A drive is changed only in the reactor callback in which the command passed the access check, or
// under a pin that a fence waits for. So a queued command is checked again before each step.
class DriveConnection final : public Connection {
 public:
  DriveConnection(DriveCore& core, DetachedChannel channel);

  void on_write_rate_change() override { throttle_.restart_wait(); }

 private:
  // A deallocation, or a write that overlaps an earlier queued command.
  struct QueuedCommand {
    CommandHeader command;
    std::vector<std::byte> data;
  };

  Status handle_message(uint16_t type, Bytes body) override;
  void handle_close(bool /*is_closed_by_client*/) override { throttle_.discard_writes(); }
  bool has_pending_replies() const override { return pending_command_count_ > 0; }
  bool is_saturated() const override;

  DriveStatus check_access(const CommandHeader& command) const;
  void execute_command(const CommandHeader& command, Bytes data);
  void complete_command(uint16_t command_id, DriveStatus status, Bytes data = {});

  void execute_read(const CommandHeader& command);
  void execute_write(const CommandHeader& command, Bytes data);
  void complete_under_rate_cap(const CommandHeader& command, DriveStatus status);
  void audit_write(const CommandHeader& command);

  void wait_for_sync(const SyncTracker::Waiter& waiter);
  void finish_sync_round(std::span<const SyncTracker::Waiter> waiters, bool has_failed);

  bool overlaps_queued_command(const CommandHeader& command) const;
  void queue_command(const CommandHeader& command, Bytes data);
  void run_queue(VolumeId volume_id);
  void start_deallocation_step(const CommandHeader& command);
  void finish_deallocation_step(VolumeId volume_id, const StatusOr<uint64_t>& zeroed_bytes);

  void submit_markers();
  void complete_markers(const MarkerBatch& batch);

  DriveCore& core_;
  size_t pending_command_count_ = 0;
  uint64_t buffered_bytes_ = 0;  // In asynchronous reads and queued writes.
  // Each queue's first command is a deallocation with a step in flight.
  std::map<VolumeId, std::deque<QueuedCommand>> queues_;
  MarkerBatch marker_batch_;
  std::unique_ptr<DeferredCall> marker_call_;
  SyncTracker sync_tracker_;
  CompletionThrottle throttle_;
};

}  // namespace dyad::enclosure
