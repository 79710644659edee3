#pragma once

#include "controller/datapath/cache/log_cursor.h"
#include "controller/datapath/journal/journal_sink.h"
#include "controller/datapath/journal/ring_format.h"
#include "controller/datapath/journal/ring_space.h"

namespace dyad {

// Copies a volume's uncommitted records to its ring with FUA.
//
// A record's data and its descriptor are written concurrently, so after a power loss a descriptor
// may exist without its data. A replay therefore checks the data of every record that neither a
// later descriptor nor a commit mark shows to be committed. A descriptor is added by rewriting its
// sector, which is atomic.
class RingWriter final : public JournalSink, private DriveCompletionHandler {
 public:
  // The ring holds the committed records from `journal_start_lsn` on.
  RingWriter(VolumeLog& log, DriveQueue& queue, const DriveTarget& target, RingSpace& space,
             Lsn journal_start_lsn, Callback<void()> on_progress);

  Lsn get_durable_lsn() const override { return durable_lsn_; }
  Lsn get_marked_lsn() const override { return marked_lsn_; }
  bool has_been_rejected() const override {
    return failed_lsn_ != 0 || durable_lsn_ + 1 >= get_limit_lsn();
  }
  bool is_connected() const override { return port_.can_submit(1); }
  bool is_ready() const override {
    return !retry_time_ && port_.can_start_request() &&
           log_.get_last_lsn() - marked_lsn_ < max_pending_record_count;
  }
  // A stalled volume leaves a quarter of its ring to the writes that can end the stall. The last
  // sector is for the commit mark.
  bool has_space(Lsn last_lsn, bool is_checkpoint_stalled) const override {
    const uint64_t reserved_count = is_checkpoint_stalled
                                        ? port_.get_layout().journal_record_capacity / 4
                                        : descriptors_per_sector;
    return last_lsn + reserved_count < get_limit_lsn();
  }
  bool poll() override;
  void write_commit_mark() override;
  void check_invariants() const override;

 private:
  // A batch's commands have its sequence number as their tag.
  static constexpr uint64_t first_sector_tag = ~uint64_t{0};
  static constexpr uint64_t commit_mark_tag = first_sector_tag - 1;

  // The sector of the first new descriptor must keep the live descriptors that precede it.
  enum class FirstSector : uint8_t { unread, being_read, known };

  // The commands for consecutive records whose descriptors share a sector.
  struct Batch {
    Lsn last_lsn = 0;
    uint32_t command_count = 0;
  };

  Lsn get_limit_lsn() const { return space_.get_limit_lsn(journal_start_lsn_); }
  void receive_first_sector(DriveStatus status, Bytes data);
  bool rebuild_first_sector();
  void complete_commit_mark(DriveStatus status);
  void note_failure(DriveStatus status);
  void submit_batch();
  Lsn submit_adjacent_records(uint64_t batch_sequence, uint32_t& command_count);
  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;
  void complete_batch_command(uint64_t batch_sequence, DriveStatus status);
  Batch& get_batch(uint64_t sequence) { return batches_[sequence % batches_.size()]; }

  VolumeLog& log_;
  DrivePort port_;
  RingSpace& space_;
  const Lsn journal_start_lsn_;
  Callback<void()> on_progress_;
  LogCursor submitted_;
  LogCursor durable_;
  Lsn durable_lsn_;
  Lsn failed_lsn_ = 0;  // The last one that was logged.
  Lsn marked_lsn_ = durable_lsn_;
  // Until the first mark is written: an earlier release may have left its last records unmarked.
  bool needs_initial_mark_ = true;
  std::optional<Lsn> submitted_mark_lsn_;
  FirstSector first_sector_ = FirstSector::known;
  DescriptorSector submitted_sector_{};
  DescriptorSector durable_sector_{};
  std::array<Batch, 64> batches_;
  uint64_t submitted_batch_count_ = 0;
  uint64_t durable_batch_count_ = 0;
  std::optional<TimePoint> retry_time_;
};

}  // namespace dyad
