// Brings a CopyTarget up to date with a volume, and keeps it so, during one epoch of ownership.
//
//   cursor: pages that the source has written --+
//                                               +--> source's page + log's sectors --> batch
//   follower: pages of committed records -------+
//
// Invariants:
// - A page enters a batch with the contents that a host would read at that instant, and batches are
//   written in order. So the target never returns to older contents.
// - The checkpoint passes a record only once the target durably has its pages. So the next owner
//   follows the log from the checkpoint, and continues the cursor from the recovery record.
// - The checkpoint passes no record that was destaged after a read of the source began, until that
//   read has ended. So the log has every sector that the read may have missed.
// - At the cursor 0, nothing is known of the target, and the first batch discards all of it.
#pragma once

#include <set>

#include "common/io/condition.h"
#include "controller/datapath/assignment/assignment.h"
#include "controller/datapath/backing_store/backing_store.h"
#include "controller/datapath/cache/log_cursor.h"
#include "controller/datapath/conversion/batch_builder.h"
#include "controller/datapath/scheduler/background_job.h"

namespace dyad {

// Those of the shard.
struct CopierServices {
  Reactor& reactor;
  BackgroundJobs& jobs;
  uint64_t& converted_bytes;      // It counts what the cursors read.
  uint64_t max_bytes_per_second;  // See Tuning.
};

class VolumeCopier {
 public:
  // It lowers the log's checkpoint limit, and leaves it when it is destroyed. No write may bypass
  // the log from now on.
  VolumeCopier(const CopierServices& services, VolumeLog& log, const VolumeAssignment& assignment,
               std::unique_ptr<CopySource> source, std::unique_ptr<CopyTarget> target);

  void follow_assignment() { target_->follow_assignment(); }
  // Call it every few milliseconds.
  void tick();
  // A switch waits for the checkpoint, so batches begin at once.
  void set_awaited(bool is_awaited) { is_awaited_ = is_awaited; }

  // The target durably has the pages below it.
  uint64_t get_cursor() const { return durable_cursor_; }
  // Returns whether the target has every page, as this owner has confirmed with a batch.
  bool is_complete() const {
    return durable_cursor_ == conversion_end_cursor && has_written_batch_ && failure_.empty();
  }
  // Returns why the copy should be given up, or an empty string.
  std::string_view get_failure() const { return failure_; }

  void check_invariants() const;

 private:
  enum class Origin : uint8_t { cursor, follower };

  Task<> run_copy();
  Task<> write_batches();
  Task<> advance_cursor();
  Task<> wait_for_budget(uint64_t page_count);
  Task<> copy_written_pages(PageRange pages);
  Task<> follow_records();
  // Returns false if the record must wait.
  bool follow_record(const RecordDescriptor& descriptor);
  Task<> copy_changed_page(uint64_t page_index);
  Task<> read_into_batch(PageRange pages, Origin origin);
  // Overlays the log's sectors. Returns false, and adds nothing, if a sector stays unknown.
  bool add_page(uint64_t page_index, MutableBytes data, SourceSectors sectors, Origin origin);
  bool has_room(Origin origin) const;
  uint64_t get_page_count() const;
  uint64_t get_gathered_cursor() const;
  Lsn get_gathered_lsn() const;
  void update_checkpoint_limit();
  void check_stall();

  Reactor& reactor_;
  uint64_t& converted_bytes_;
  const uint64_t max_bytes_per_second_;
  VolumeLog& log_;
  const VolumeAssignment& assignment_;
  const std::unique_ptr<CopySource> source_;
  const std::unique_ptr<CopyTarget> target_;
  Condition condition_{reactor_};
  BackgroundJob job_;
  TimePoint next_step_time_;  // At the minimum rate.
  bool is_awaited_ = false;
  bool has_written_batch_ = false;

  std::array<BatchBuilder, 2> builders_;
  BatchBuilder* open_builder_ = builders_.data();

  uint64_t durable_cursor_;
  uint64_t next_page_index_;           // No read has begun at or above it.
  std::set<uint64_t> copied_indexes_;  // The first pages of the cursor's reads in flight.
  uint64_t reading_page_count_ = 0;    // Of those reads.

  LogCursor records_;
  Lsn durable_lsn_;
  Lsn followed_lsn_;
  // The follower's reads in flight, by page: the LSN of the record that began each.
  std::map<uint64_t, Lsn> changed_pages_;
  std::multiset<Lsn> read_limits_;  // What had been destaged when each read in flight began.

  bool has_failed_follow_ = false;  // Since the checkpoint limit last rose.
  std::optional<TimePoint> stall_start_time_;
  std::optional<TimePoint> fault_start_time_;
  std::string_view failure_;
  TaskGroup tasks_{condition_};
};

}  // namespace dyad
