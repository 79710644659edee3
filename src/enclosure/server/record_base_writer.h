#pragma once

#include "enclosure/server/record_base.h"

namespace dyad::enclosure {

// Writes a new base (record_base.h) in the background, on the control reactor. It does so when the
// overlay has grown, when a holder leaves the array, soon after each start, and daily.
//
// - No commit waits for it.
// - It never writes to a holder of the durable state's base, or of one whose switch is pending.
// - A base is on as many devices as a commit requires, and on two more drives if they work.
class RecordBaseWriter {
 public:
  // `state` is the durable state, and outlives it. `on_ready` requests a commit.
  RecordBaseWriter(Reactor& reactor, Drives& drives, const StoredState& state,
                   Callback<void()> on_ready);

  // Adds the switch to a base that has been written, if there is one. `update` is the next commit.
  void add_switch(StateUpdate& update);
  // Call it after each commit has been applied to the state.
  void note_commit(const StateUpdate& update);

 private:
  // One drive's progress.
  struct Stream {
    size_t piece_index = 0;
    size_t piece_offset = 0;
    uint64_t written_bytes = 0;
    uint32_t checksum = 0;
  };

  struct Attempt {
    RecordSet records;
    std::vector<std::string_view> pieces;  // Of `records`.
    wire::RecordBase base;
    DriveUse use;
    std::array<Stream, drive_count> streams;
    DriveMask tried_drives;
    DriveMask active_drives;
    DriveMask stalled_drives;  // Active ones without a completion since the last check.
    DriveMask durable_drives;
  };

  bool is_base_due(const StateUpdate& update);
  void start_attempt();
  // Starts further streams, or ends the attempt if none is left.
  void advance_attempt();
  std::optional<uint32_t> choose_drive() const;
  void write_next_part(uint32_t drive_index);
  void finish_part(uint32_t drive_index, const Status& status);
  void handle_timer();

  Reactor& reactor_;
  Drives& drives_;
  const StoredState& state_;
  Callback<void()> on_ready_;
  std::shared_ptr<Attempt> attempt_;
  std::optional<wire::RecordBase> ready_base_;
  bool is_switch_pending_ = false;  // The commit in flight switches to a new base.
  bool has_failed_ = false;         // The next attempt waits for the timer.
  DriveMask busy_drives_;           // Also with a write of an earlier attempt.
  uint64_t unmeasured_bytes_ = 0;   // Of the changes since the overlay was last measured.
  std::unique_ptr<Timer> timer_;
};

}  // namespace dyad::enclosure
