#pragma once

#include "enclosure/server/drive_scheduler.h"

namespace dyad::enclosure {

// These fail with kFailedPrecondition, and name the file, if it is an old copy. They check the
// store, one drive, and all of them.
Status verify_commit_count(const StoredState& state, const Drives& drives);
Status verify_change_count(const StoredState& state, const Drives& drives, uint32_t drive_index);
Status verify_counters(const StoredState& state, const Drives& drives);
// The same for a drive that has been replaced, or whose replacement has not been committed.
Status check_incarnation(std::string_view drive_name, uint32_t incarnation, uint32_t expected);

uint64_t get_recorded_change_count(const StoredState& state, uint32_t drive_index);

// Updates the counters in the drives' labels, on the control reactor. The store and the labels
// record each other's counters, and only durable values, so a counter below its record in the other
// file proves that its own file is old. Callbacks may run inside the call.
class DriveLabels {
 public:
  DriveLabels(Reactor& reactor, Drives& drives, DriveScheduler& scheduler, const StoredState& state,
              DriveMask absent_drives);

  // Returns the counts that the labels have durably reached.
  std::array<uint64_t, drive_count> get_change_counts() const;

  // Returns counters that no label of the drive exceeds.
  LabelCounters get_next_counters(uint32_t drive_index) const { return labels_[drive_index].next; }

  // Advances the change_count of each drive that has changed since its last advance, or since the
  // start. A drive that fails keeps its count until a later call. `on_done` does not wait for the
  // last `tolerated_count` drives.
  void advance_change_counts(uint32_t tolerated_count, Callback<void()> on_done);
  // Succeeds once one label has `commit_count`. It writes enough of them that neither one drive nor
  // `tolerated_count` drives delay it.
  void record_commit_count(uint64_t commit_count, uint32_t tolerated_count,
                           Callback<void(Status)> on_done);
  // The later writes of labels store `commit_count`.
  void set_commit_count(uint64_t commit_count) { commit_count_ = commit_count; }

 private:
  // A caller that waits for the writes of several labels.
  struct Waiter {
    void finish_write(const Status& status);

    uint32_t pending_count = 1;  // The caller holds one count until it has requested all writes.
    uint32_t tolerated_count = 0;
    bool needs_only_one = false;
    Status first_error;
    Callback<void(Status)> on_done;
  };
  using Waiters = std::vector<std::shared_ptr<Waiter>>;

  struct Label {
    LabelCounters durable;
    LabelCounters next;             // What the next write stores.
    uint64_t max_change_count = 0;  // The next advance exceeds it.
    bool has_failed = false;
    Waiters current_waiters;  // Not empty while a write is in flight.
    Waiters next_waiters;
  };

  void request_write(uint32_t drive_index, const std::shared_ptr<Waiter>& waiter);
  void start_write(uint32_t drive_index);
  void finish_write(uint32_t drive_index, const LabelCounters& counters, const Status& status);
  void check_invariants() const;

  Reactor& reactor_;
  Drives& drives_;
  DriveScheduler& scheduler_;
  std::array<Label, drive_count> labels_;
  uint64_t commit_count_ = 0;
  uint32_t round_robin_index_ = 0;
};

}  // namespace dyad::enclosure
