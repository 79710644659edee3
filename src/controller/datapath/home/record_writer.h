#pragma once

#include "controller/datapath/cache/log_cursor.h"
#include "controller/datapath/destage/destage_scheduler.h"
#include "controller/datapath/home/home_batch.h"

namespace dyad {

// Sends one volume's committed records to their home extents, in LSN order and in small steps. The
// connection applies overlapping writes in order, so a block's latest record lands last.
//
// A deallocation can take seconds. So it takes no part of the shard's window, and a write that
// overlaps it waits here, and not in the window.
class RecordWriter : private DriveCompletionHandler {
 public:
  // `on_progress` runs when a step ends or leaves the window, and when a command fails.
  RecordWriter(HomeStore& home, VolumeLog& log, DestageWindow& window,
               Callback<void(DriveStatus)> on_progress);
  ~RecordWriter() override;

  const LogCursor& get_cursor() const { return cursor_; }
  Lsn get_submitted_lsn() const { return submitted_lsn_; }
  // The commands of the records up to this LSN have completed, with any status.
  Lsn get_completed_lsn() const { return completed_lsn_; }
  bool can_start_step() const { return begun_step_count_ - ended_step_count_ < steps_.size(); }
  bool is_idle() const { return begun_step_count_ == ended_step_count_ && deallocating_.empty(); }
  bool awaits_deallocation() const {
    return !deallocating_.empty() || home_.is_locked(locked_pages_);
  }
  // Returns the record with no readable copy that keeps the next step from starting, or null.
  const CachedRecord* find_unreadable_record() const;

  // Directs the next steps to `batch`, which is null if the volume has no metadata.
  void set_batch(HomeBatch* batch);
  // With metadata, a corrupt record that no copy has repaired then becomes lost sectors.
  void set_abandons_corrupt_records(bool is_enabled) { abandons_corrupt_records_ = is_enabled; }
  // Submits records up to `last_lsn`. Returns false if it had to stop before the step was full.
  bool start_step(Lsn last_lsn);
  // Makes the next step begin above `lsn`. The writer must be idle.
  void rewind_to(Lsn lsn);
  // Deallocates the next few discards ahead of their turn, which may relieve a full file system.
  // The writer must be idle.
  void deallocate_later_discards();

  void check_invariants() const;

 private:
  struct Step {
    Lsn last_lsn = 0;
    uint32_t record_count = 0;
    uint32_t write_count = 0;       // In flight. While there are any, the step is in the window.
    uint32_t command_count = 0;     // In flight, with deallocations.
    bool has_corrupt_copy = false;  // A record changed between its verification and its copy.
  };

  bool can_take(const CachedRecord* record);
  bool submit_record(CachedRecord& record);
  bool submit_discard(PageRange pages);
  bool start_deallocation(PageRange pages);
  bool is_locked(PageRange pages);
  bool is_writable(PageRange pages);
  bool can_write_directly(const CachedRecord& record) const;
  void write_adjacent_records();
  bool add_partial_page(const CachedRecord& record);
  void advance_cursor();
  bool is_abandoned(const CachedRecord& record) const;
  Step& get_new_step() { return steps_[begun_step_count_ % steps_.size()]; }
  uint64_t make_tag(bool is_write) const { return begun_step_count_ * 2 + (is_write ? 1 : 0); }
  void end_completed_steps();
  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;

  HomeStore& home_;
  VolumeLog& log_;
  DestageWindow& window_;
  Callback<void(DriveStatus)> on_progress_;
  DrivePort port_;
  LogCursor cursor_;
  std::optional<LogCursor> discard_cursor_;  // Of deallocate_later_discards.
  HomeBatch* batch_ = nullptr;
  Lsn batch_base_lsn_ = 0;  // The batch has the records above it.
  Lsn step_limit_lsn_ = 0;
  Lsn submitted_lsn_;
  Lsn completed_lsn_;
  std::array<Step, 16> steps_;
  uint64_t begun_step_count_ = 0;
  uint64_t ended_step_count_ = 0;
  // The discards that were submitted since deallocation_count_ was last 0.
  std::vector<PageRange> deallocating_;
  uint32_t deallocation_count_ = 0;
  PageRange locked_pages_;  // Those of the record at which a lock ended the last step.
  bool abandons_corrupt_records_ = false;
  // A record of the next record's page, whose data is missing.
  std::optional<RecordDescriptor> missing_record_;
};

}  // namespace dyad
