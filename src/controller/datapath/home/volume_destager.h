// Moves one volume's committed records to their home extents (safety rule 3).
//
//   checkpoint_lsn <= durable_lsn <= completed_lsn <= submitted_lsn <= commit_lsn
//
// A RecordWriter submits records to the open batch. The batch is closed and, once its commands have
// completed, committed, while the next one fills. Then its last LSN is persisted as the checkpoint.
// Without metadata no batch is open, and each tick closes an empty one at completed_lsn.
//
// A turn is one step without metadata. With metadata it is a batch, whose pages share table writes.
#pragma once

#include "controller/datapath/backing_store/backing_store.h"
#include "controller/datapath/home/record_writer.h"
#include "controller/datapath/home/write_lists.h"

namespace dyad {

class VolumeDestager final : public Destager {
 public:
  VolumeDestager(DestageScheduler& scheduler, HomeStore& home, VolumeLog& log,
                 Callback<void()> on_checkpoint);
  VolumeDestager(const VolumeDestager&) = delete;
  VolumeDestager& operator=(const VolumeDestager&) = delete;
  ~VolumeDestager() override;

  void set_goal(const DestageGoal& goal) { goal_ = goal; }
  DestageHealth get_health() const;

  void track_time(TimePoint now) override;
  DestageDemand get_demand() const override;
  void start_checkpoint(TimePoint now, CachePressure pressure) override;
  DestageStep submit_records() override;
  void check_invariants() const override;

 private:
  // Returns a record that stalls the checkpoint until a host overwrites its page, or null.
  const CachedRecord* find_unreadable_record() const;
  // Returns whether it submitted a full step of records.
  bool submit_step();
  bool should_gather_records();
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
  TimePoint checkpoint_time_;
  DestageGoal goal_;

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
  bool is_cache_nearly_full_ = false;
};

}  // namespace dyad
