// One volume's side of its partition's destage.
//
//   checkpoint_lsn <= durable_lsn <= flushed_lsn <= inserted_lsn <= gathered_lsn <= commit_lsn
//
// Invariants:
// - Every record up to gathered_lsn is in a batch or the map, or later committed records replace
// it.
// - A page enters a batch with all its committed sectors, also those of later records up to the
// next
//   barrier. So a record that is destaged again restores no older data where the log does not cover
//   it.
// - The cursor passes a barrier only once all earlier records are in batches (rule S11).
// - A record that waits, for its data or for the rest of its page, holds back only this volume.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/datapath/backing_store/backing_store.h"
#include "controller/datapath/cache/log_cursor.h"
#include "controller/store/destage/destage_batch.h"
#include "controller/store/destage/page_merger.h"
#include "controller/store/destage/partition_catalog.h"
#include "controller/store/destage/volume_marker.h"

namespace dyad {

// Returns where the journal has the record's whole page, if destage should map it there.
using PageAdopter = Callback<std::optional<BlockPointer>(const RecordDescriptor&)>;

class DestageSource {
 public:
  struct Callbacks {
    PageAdopter adopt_page;
    Callback<void()> on_merge_read;
    Callback<void()> on_checkpoint;  // After each release of records.
  };

  DestageSource(const BlockServices& services, const PartitionCatalog& catalog,
                StoredVolume& volume, VolumeMarker& marker, Callbacks callbacks);

  StoredVolume& get_volume() const { return volume_; }
  void set_goal(const DestageGoal& goal) { goal_ = goal; }
  DestageHealth get_health() const;
  // It runs in each tick.
  void track_time(TimePoint now);
  TimePoint get_last_write_time() const { return last_write_time_; }

  // Lets the source gather, and skip the records that `entry` shows as applied.
  void start(const AppliedVolume& entry);
  bool is_started() const { return is_started_; }
  AppliedVolume get_flushed_entry() const;

  // Returns how many pages the records that are in no batch may become.
  uint64_t count_pending_pages() const;
  size_t get_merge_count() const { return merger_.get_merge_count(); }
  // Returns whether a merge's read began after `time`, as did all the others.
  bool has_only_reads_after(TimePoint time) const;
  bool is_gathered() const { return get_gathered_lsn() >= log_.get_commit_lsn(); }
  bool has_single_copy_records() const {
    return get_gathered_lsn() < std::min(goal_.single_copy_lsn, log_.get_commit_lsn());
  }
  // These three compare DestageGoal::urgent_lsn with the stages.
  bool has_urgent_records() const { return get_gathered_lsn() < get_urgent_lsn(); }
  bool awaits_urgent_insertion() const { return inserted_lsn_ < get_urgent_lsn(); }
  bool awaits_urgent_checkpoint() const {
    return flushed_lsn_ < std::min(inserted_lsn_, get_urgent_lsn());
  }

  // Returns whether gather_records would make progress in the batch with that number.
  bool can_gather(uint64_t batch_number, bool may_add_merges) const;
  // Returns how many records and merges it has taken, which is at most `max_record_count`.
  size_t gather_records(DestageBatch& batch, size_t max_record_count, bool may_add_merges);
  // The batch is durable. `first_index` is the slice's first entry.
  void insert_slice(const DestageBatch& batch, size_t first_index,
                    const DestageBatch::Slice& slice);

  // The three steps of a checkpoint (rule S6).
  void begin_flush() {
    flushed_lsn_ = inserted_lsn_;
    flushed_version_id_ = inserted_version_id_;
  }
  void note_durable_root();
  // Also repeats a write that has failed.
  void write_marker();
  bool is_writing_marker() const { return is_writing_marker_; }

  void check_invariants() const;

  int64_t turn_credit = 0;  // For the destager's choice among its sources.

 private:
  Lsn get_urgent_lsn() const { return std::min(goal_.urgent_lsn, log_.get_commit_lsn()); }
  Lsn get_gathered_lsn() const;
  // Returns the LSN above which records belong to a later version than the cursor's.
  Lsn get_version_end_lsn() const { return log_.find_next_barrier_lsn(cursor_lsn_); }
  bool can_start_merge(bool may_add_merges) const;
  // These return false if the record or the merge must wait.
  bool gather_record(DestageBatch& batch, CachedRecord& record, bool may_add_merges);
  bool gather_barrier(const RecordDescriptor& barrier);
  bool gather_whole_record(DestageBatch& batch, CachedRecord& record);
  bool gather_partial_page(DestageBatch& batch, const CachedRecord& record, bool may_add_merges);
  bool finish_merge(DestageBatch& batch, PageMerger::Merge& merge);
  bool copy_cached_sectors(uint64_t page_index, PageContents& contents);
  // Returns false if the page must be written.
  bool try_adopt_page(DestageBatch& batch, const RecordDescriptor& descriptor);
  // The cursor will visit no record up to `visited_lsn`.
  void add_merged_page(DestageBatch& batch, uint64_t page_index, const PageContents& contents,
                       Lsn visited_lsn);
  void end_slice(DestageBatch& batch, PageRange discarded_pages);

  const BlockServices& services_;
  const PartitionCatalog& catalog_;
  StoredVolume& volume_;
  VolumeLog& log_;
  VolumeMarker& marker_;
  PageAdopter adopt_page_;
  Callback<void()> on_checkpoint_;
  PageMerger merger_;
  LogCursor cursor_;
  DestageGoal goal_;
  bool is_started_ = false;

  Lsn skipped_lsn_ = 0;  // An earlier holder's root has the records up to it.
  Lsn cursor_lsn_;
  Lsn inserted_lsn_;
  Lsn flushed_lsn_;
  Lsn durable_lsn_;
  // Of the records after inserted_lsn_ and flushed_lsn_, or 0 before the first slice.
  VersionId inserted_version_id_ = 0;
  VersionId flushed_version_id_ = 0;
  // A batch takes only the records that were committed when the volume joined it, and so each page
  // once.
  uint64_t batch_number_ = 0;
  Lsn batch_limit_lsn_ = 0;
  // For pages that were gathered with later records: the last of those. Forgetting one is harmless.
  absl::flat_hash_map<uint64_t, Lsn> merged_lsns_;
  Lsn last_merged_lsn_ = 0;

  std::optional<RecordDescriptor> missing_record_;  // Its lack of data ended the last attempt.
  bool is_waiting_for_data_ = false;                // Until the next tick.
  bool is_waiting_for_merges_ = false;              // The next record needs another merge.
  bool is_waiting_at_barrier_ = false;              // For the merges before it.
  bool is_writing_marker_ = false;
  std::optional<uint64_t> stalled_page_index_;  // Its stored sectors cannot be read.

  // As of the last tick.
  Lsn observed_last_lsn_ = 0;
  TimePoint last_write_time_;
  std::optional<TimePoint> attach_time_;
};

}  // namespace dyad
