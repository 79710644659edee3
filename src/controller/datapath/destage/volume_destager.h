// Moves one volume's committed records to their home extents (safety rule 3).
//
//   checkpoint_lsn <= durable_lsn <= completed_lsn <= submitted_lsn <= commit_lsn
//
// A RecordWriter submits records to the open batch. The batch is closed and, once its commands have
// completed, committed, while the next one fills. Then its last LSN is persisted as the checkpoint.
// Without metadata no batch is open, and each tick closes an empty one at completed_lsn.
#pragma once

#include "controller/datapath/destage/record_writer.h"
#include "controller/datapath/home/write_lists.h"

namespace dyad {

class VolumeDestager {
 public:
  VolumeDestager(DestageScheduler& scheduler, HomeStore& home, VolumeLog& log,
                 Callback<void()> on_checkpoint);
  VolumeDestager(const VolumeDestager&) = delete;
  VolumeDestager& operator=(const VolumeDestager&) = delete;
  ~VolumeDestager();

  // The records up to `lsn` go before those of other volumes, however empty the cache is.
  void set_urgent_lsn(Lsn lsn) { urgent_lsn_ = lsn; }
  // A corrupt record counts as lost only once an attached partner has had time to repair it.
  void set_partner_attached(bool is_attached) { is_partner_attached_ = is_attached; }
  // Returns whether a drive error or an unreadable record keeps the checkpoint from advancing.
  bool is_stalled() const;
  // Returns whether the checkpoint waits for a slow deallocation.
  bool is_delayed() const { return is_delayed_; }
  // Returns a record that stalls the checkpoint until a host overwrites its page, or null.
  const CachedRecord* find_unreadable_record() const;

  void check_invariants() const;

 private:
  friend class DestageScheduler;

  bool is_urgent() const {
    return writer_.get_completed_lsn() < std::min(urgent_lsn_, log_.get_commit_lsn());
  }
  bool is_clean() const { return log_.get_checkpoint_lsn() == log_.get_last_lsn(); }
  void track_time(TimePoint now);
  // Closes the open batch if it is older than `max_batch_age`, and continues the checkpoint.
  void start_checkpoint(TimePoint now, Duration max_batch_age);
  // Returns whether it submitted a full step of records.
  bool submit_records();

  // Returns false if no record may be written yet.
  bool open_batch();
  void close_batch();
  void continue_checkpoint();
  void finish_commit(DriveStatus status);
  Task<DriveStatus> persist_checkpoint(Lsn lsn);
  void handle_progress(DriveStatus status);
  // Returns false while a restart waits for commands to complete.
  bool restart_if_needed();

  DestageScheduler& scheduler_;
  HomeStore& home_;
  VolumeLog& log_;
  Callback<void()> on_checkpoint_;
  RecordWriter writer_;
  CommandGroup checkpoint_commands_;

  std::unique_ptr<HomeBatch> open_batch_;
  Lsn open_batch_limit_lsn_ = 0;  // The last LSN that was writable when it was opened.
  TimePoint open_batch_time_;
  bool should_close_batch_ = false;
  std::unique_ptr<HomeBatch> closed_batch_;
  Lsn closed_batch_lsn_ = 0;
  TaskRunner commit_runner_;
  TaskRunner checkpoint_runner_;
  Lsn durable_lsn_;
  Lsn urgent_lsn_ = 0;

  // The conditions under which the records above durable_lsn were submitted.
  uint64_t write_loss_count_;
  bool has_metadata_;
  bool needs_restart_ = false;
  uint32_t drive_error_count_ = 0;                 // Failed attempts since the last checkpoint.
  std::optional<uint64_t> unreadable_page_index_;  // Of the last commit.
  TimePoint retry_time_ = TimePoint::min();

  // As of the last tick.
  Lsn observed_last_lsn_ = 0;
  Lsn observed_completed_lsn_ = 0;
  TimePoint last_write_time_;
  std::optional<TimePoint> delay_start_time_;
  std::optional<TimePoint> attach_time_;
  bool is_delayed_ = false;
  bool is_partner_attached_ = false;
};

}  // namespace dyad
