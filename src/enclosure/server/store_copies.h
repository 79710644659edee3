#pragma once

#include <deque>

#include "enclosure/server/storage.h"

namespace dyad::enclosure {

// Returns on how many devices a commit is durable before it takes effect. It is one more than
// `use` tolerates, unless that many could not remain.
uint32_t count_required_copies(const DriveUse& use);

// Keeps copies of the store on the drives (store_copy_format.h), on the control reactor.
//
// - A commit goes to two more drives than it requires, which are the **holders**. So it waits for
//   no two drives. It takes further ones if holders fail, or while they are overdue.
// - A holder's log is only appended to. When it ends, another drive gets a snapshot, and the old
//   log is erased once a later commit is complete. So no write replaces the last complete commit.
// - The logs end at each start, and at each deletion of a volume, whose key they have.
class StoreCopies {
 public:
  static constexpr Duration overdue_duration = 100ms;

  StoreCopies(Reactor& reactor, Drives& drives);

  // Stores `update`, which follows `state` and the previous call. Both stay valid until `on_done`
  // has run, which may never happen inside this call. `state` has a DriveUse. `on_done` gets
  // false if the file system or a log has no room for the copies, which must not stop a takeover
  // or deletion.
  void commit_update(const StoredState& state, const StateUpdate& update,
                     Callback<void(bool)> on_done);
  // Call it before a commit that skips the copies.
  void retire_holders();

 private:
  using Record = std::shared_ptr<const AlignedBuffer>;

  struct Drive {
    bool is_holder = false;
    bool is_busy = false;
    bool has_failed = false;
    uint64_t dirty_bytes = 0;        // The prefix of its area that may have records.
    uint64_t log_bytes = 0;          // Of a holder, without `queue`.
    uint64_t remaining_bytes = 0;    // What a holder's log may take beyond `queue`.
    uint64_t last_commit_count = 0;  // No later commit is in its area or in `queue`.
    std::deque<Record> queue;        // A holder's records that are not durable yet.
    TimePoint next_erasure_time;
  };

  bool is_snapshot_too_large() const;
  void add_holders();
  std::optional<uint32_t> choose_drive(DriveMask holders) const;
  static void retire_holder(Drive& drive);
  void start_write(uint32_t drive_index);
  void finish_write(uint32_t drive_index, const Status& status);
  void complete_commit(bool is_copied);
  void handle_overdue_commit();
  void start_erasures();
  DriveMask select_holders() const;
  void check_invariants() const;

  Reactor& reactor_;
  Drives& drives_;
  std::array<Drive, drive_count> drive_states_;
  uint32_t next_drive_index_ = 0;
  uint32_t erasure_count_ = 0;  // In flight.
  uint64_t complete_commit_count_ = 0;
  TimePoint next_snapshot_time_ = TimePoint::min();  // After one that fitted no log.

  // These describe the commit in flight.
  const StoredState* state_ = nullptr;
  const StateUpdate* update_ = nullptr;
  Record snapshot_;            // The first new holder creates it.
  uint32_t holder_count_ = 0;  // Its target.
  DriveMask failed_drives_;
  uint32_t full_drive_count_ = 0;
  Callback<void(bool)> on_done_;
  std::unique_ptr<Timer> overdue_timer_;
};

}  // namespace dyad::enclosure
