#pragma once

#include "common/base/index_table.h"
#include "enclosure/server/completion_throttle.h"
#include "enclosure/server/drive_core.h"
#include "enclosure/server/hung_drive_detector.h"
#include "enclosure/server/stall_guard.h"
#include "enclosure/server/sync_tracker.h"

namespace dyad::enclosure {

// Executes one connection's drive commands.
//
// A drive is changed only in the reactor callback in which the command passed the access check, or
// under a pin that a fence waits for. So a queued command is checked again before each step.
//
// A change can outlast a fence, its connection or its reply if its drive hangs. It stays in the
// scheduler until it ends, so no later command reads or overwrites its range before that.
class DriveConnection final : public Connection {
 public:
  DriveConnection(DriveCore& core, AcceptedChannel channel);

  void on_write_rate_change() override { throttle_.restart_wait(); }

 private:
  // A command with a range, from its arrival to its result.
  struct Command : DriveOperation {
    DriveConnection* connection = nullptr;
    uint32_t index = 0;  // In `commands_`.
    CommandHeader header;
    bool is_queued = false;  // It waits for the scheduler, not for a drive.
    AlignedBuffer buffer;    // Empty while the command has not outlived its message.
    std::optional<AccessTable::Pin> pin;
    uint64_t sync_failure_count = 0;  // Of its drive, before the change began.
    uint64_t max_zero_bytes = 0;      // For find_data: where a change was in flight at its start.
    // Later writes of the same range, the last of which has replaced this one's data.
    std::vector<uint16_t> merged_command_ids;
    std::optional<HungDriveDetector::Write> journal_write;  // Set while such a write waits.

    bool has_timed_out() const { return journal_write && journal_write->has_timed_out; }
  };

  Status handle_message(uint16_t type, Bytes body) override;
  void handle_close(bool is_closed_by_client) override;
  bool has_pending_replies() const override { return pending_command_count_ > 0; }
  bool is_saturated() const override;
  size_t count_ordered_operations() const override { return redundant_command_count_; }

  DriveStatus check_access(const CommandHeader& header) const;
  void execute_command(const CommandHeader& header, Bytes data);
  void send_completion(uint16_t command_id, DriveStatus status, Bytes data = {});

  void schedule_command(const CommandHeader& header, Bytes data);
  static bool can_merge_writes(const DriveOperation& earlier, const DriveOperation& later);
  static void resume_command(Job& job);
  void attach_buffer(Command& command);
  void start_step(Command& command);
  void finish_step(Command& command);
  void unpin_volume(Command& command);
  void finish_command(Command& command);
  void send_results(const Command& command, DriveStatus status);
  void send_result(const Command& command, uint16_t command_id, DriveStatus status);
  void release_command(Command& command);
  void audit_write(const CommandHeader& header);

  bool is_drive_hung(const CommandHeader& header) const;
  bool is_journal_write(const CommandHeader& header) const;
  void watch_journal_write(Command& command);
  void time_out_journal_writes();

  void finish_sync_round(std::span<const uint16_t> flush_ids, bool has_failed);
  void submit_markers();
  void complete_markers(const MarkerBatch& batch);
  void check_invariants() const;

  DriveCore& core_;
  const bool is_background_;
  size_t pending_command_count_ = 0;
  uint64_t buffered_bytes_ = 0;         // The length of the reads and writes in `commands_`.
  size_t redundant_command_count_ = 0;  // In `commands_`.
  IndexTable<Command> commands_;
  MarkerBatch marker_batch_;
  std::unique_ptr<DeferredCall> marker_call_;
  SyncTracker sync_tracker_;
  CompletionThrottle throttle_;
  HungDriveDetector hung_drives_;
  StallGuard stall_guard_;  // For redundant commands.
  std::unique_ptr<Timer> journal_timer_;
  std::unique_ptr<Timer> drain_timer_;
};

}  // namespace dyad::enclosure
