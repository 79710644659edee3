// Moves one volume's committed records to their home extents (safety rule 3).
//
//   checkpoint_lsn <= flushed_lsn <= written_lsn <= commit_lsn
//
// Records go out in LSN order on a connection that applies writes in order, so a block's latest
// record always lands last.
#pragma once

#include "controller/datapath/cache/log_cursor.h"
#include "controller/datapath/drive_io/drive_port.h"

namespace dyad {

class DestageScheduler;

class VolumeDestager : private DriveCompletionHandler {
 public:
  // Host requests wait while the reactor copies and sends a batch (journal/longest-wait.md).
  static constexpr uint32_t max_batch_record_count = 16;
  static constexpr uint32_t max_batch_count = 8;  // In flight.

  VolumeDestager(DestageScheduler& scheduler, VolumeLog& log, DriveQueue& queue,
                 const DriveTarget& target, Callback<void()> on_checkpoint);
  ~VolumeDestager() override;

  // The records up to `lsn` go before those of other volumes, however empty the cache is.
  void set_urgent_lsn(Lsn lsn) { urgent_lsn_ = lsn; }
  // Returns whether a drive error or an unreadable record keeps the checkpoint from advancing.
  bool is_stalled() const { return has_drive_error_ || find_unreadable_record() != nullptr; }
  const CachedRecord* find_unreadable_record() const;

 private:
  friend class DestageScheduler;

  // A batch's commands have the tag home_write plus its sequence number.
  enum Command : uint8_t { flush, checkpoint, home_write };

  struct Batch {
    Lsn last_lsn = 0;
    uint32_t record_count = 0;
    uint32_t command_count = 0;  // In flight.
  };

  bool is_urgent() const { return written_lsn_ < std::min(urgent_lsn_, log_.get_commit_lsn()); }
  bool is_clean() const { return log_.get_checkpoint_lsn() == log_.get_last_lsn(); }
  void submit_batch();
  bool can_destage(CachedRecord* record);
  void submit_adjacent_records();
  void submit_zero_range();
  void advance_checkpoint();
  void restart_if_writes_lost();
  void restart();
  Batch& get_batch(uint64_t sequence) { return batches_[sequence % batches_.size()]; }
  Batch& get_new_batch() { return get_batch(begun_batch_count_); }
  uint64_t get_new_batch_tag() const { return home_write + begun_batch_count_; }
  void end_written_batches();
  void end_oldest_batch();
  void abandon_batches();
  void on_drive_completion(uint64_t command, DriveStatus status, Bytes data) override;

  DestageScheduler& scheduler_;
  VolumeLog& log_;
  DrivePort port_;
  Callback<void()> on_checkpoint_;
  LogCursor submitted_;
  Lsn urgent_lsn_ = 0;
  Lsn written_lsn_;
  Lsn flushing_lsn_ = 0;
  Lsn flushed_lsn_;
  uint64_t write_loss_count_;
  std::array<Batch, max_batch_count> batches_;
  uint64_t begun_batch_count_ = 0;
  uint64_t ended_batch_count_ = 0;
  bool is_checkpointing_ = false;
  bool has_drive_error_ = false;
  TimePoint retry_time_ = TimePoint::min();
  // The scheduler's last sight of the log's end, and when it moved there.
  Lsn observed_lsn_ = 0;
  TimePoint last_write_time_;
};

}  // namespace dyad
