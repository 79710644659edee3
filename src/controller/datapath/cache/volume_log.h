// The records of one volume in this controller's cache, in LSN order. The owner and its partner
// keep the same structure, so a takeover has nothing to rebuild.
//
// Invariants:
// - checkpoint_lsn <= complete_lsn <= commit_lsn <= last_lsn.
// - Only committed records are readable.
// - A record above the checkpoint is freed only once committed successors cover all its sectors
//   (safety rule 2). So there are LSN gaps below commit_lsn, but none above it in a complete log.
// - Only a checkpoint frees a barrier, and no record supersedes one across it (rule S11). For that,
//   the log gets each barrier before any later record, unless it is damaged.
// - Records that a checkpoint or a discard has made obsolete are freed in slices. One below the
//   checkpoint may be older than its home extent, so no role begins while is_releasing().
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <vector>

#include "common/base/intrusive_list.h"
#include "common/format/pattern.h"
#include "common/format/recovery_record.h"
#include "controller/datapath/cache/shard_cache.h"
#include "controller/datapath/cache/zero_range_map.h"

namespace dyad {

class LogCursor;

struct PageLookup {
  SectorMask uncached_sectors = 0;
  // If it is not `present`, the result is incomplete: a record's data must be loaded first.
  DataState data_state = DataState::present;
};

class VolumeLog {
 public:
  VolumeLog(ShardCache& cache, VolumeId volume_id, uint32_t volume_index)
      : cache_(cache), volume_index_(volume_index), entry_{.volume_id = volume_id} {}
  VolumeLog(const VolumeLog&) = delete;
  VolumeLog& operator=(const VolumeLog&) = delete;
  ~VolumeLog();

  // At boot, takes the volume's records that were found in the cache file, in LSN order.
  void adopt_stored_records(std::span<CachedRecord* const> stored_records);

  VolumeId get_volume_id() const { return entry_.volume_id; }
  Lsn get_checkpoint_lsn() const { return checkpoint_lsn_; }
  Lsn get_complete_lsn() const { return entry_.complete_lsn; }
  Lsn get_commit_lsn() const { return commit_lsn_; }
  Lsn get_last_lsn() const {
    return records_.empty() ? commit_lsn_ : std::max(commit_lsn_, records_.back()->descriptor.lsn);
  }
  size_t get_record_count() const { return records_.size(); }
  bool is_damaged() const { return entry_.is_damaged; }
  // Returns whether the cache file holds every live committed record.
  bool is_complete() const { return !is_backfilling_ && records_.size() == entry_.record_count; }
  bool has_contiguous_tail() const;
  // Returns whether only the cache file, which may be a recent copy, shows where the log ends. A
  // replay or a mirror session ends that.
  bool has_unverified_end() const { return has_unverified_end_; }

  // Ascending, uncommitted ones included.
  std::span<const RecordDescriptor> get_barriers() const { return barriers_; }
  // Returns the first barrier above `lsn`, or UINT64_MAX. Only records below it can supersede the
  // one at `lsn`.
  Lsn find_next_barrier_lsn(Lsn lsn) const {
    const auto barrier = std::ranges::upper_bound(barriers_, lsn, {}, &RecordDescriptor::lsn);
    return barrier != barriers_.end() ? barrier->lsn : UINT64_MAX;
  }
  // Returns the last barrier below `lsn`, or one with all fields 0.
  RecordDescriptor find_previous_barrier(Lsn lsn) const {
    const auto barrier = std::ranges::lower_bound(barriers_, lsn, {}, &RecordDescriptor::lsn);
    return barrier != barriers_.begin() ? barrier[-1] : RecordDescriptor();
  }

  // No journal may copy the records from `lsn` on, which are uncommitted.
  void set_withheld_lsn(std::optional<Lsn> lsn) { withheld_lsn_ = lsn.value_or(UINT64_MAX); }
  Lsn get_last_journalable_lsn() const { return std::min(get_last_lsn(), withheld_lsn_ - 1); }
  // `record` may be null.
  bool is_journalable(const CachedRecord* record) const {
    return record != nullptr && record->descriptor.lsn < withheld_lsn_;
  }

  // Adds a record above all others. The caller has made a frame available.
  void append(const RecordDescriptor& descriptor, Bytes data);
  // As append, but at any LSN. A record that is already here only gains the data that it lacks.
  // Without `data` the record is journal-only.
  void insert(const RecordDescriptor& descriptor, std::optional<Bytes> data);
  CachedRecord* find_record(Lsn lsn);
  // Stores the data of a record that lacks it.
  void restore_data(CachedRecord& record, Bytes data);

  // Between these calls records below commit_lsn may be absent, so complete_lsn stands still.
  void begin_backfill() { is_backfilling_ = true; }
  void end_backfill();
  bool is_backfilling() const { return is_backfilling_; }

  void commit_through(Lsn lsn);
  // Destage calls it before each checkpoint, with what it has made durable. It returns how far the
  // checkpoint may go, which is less only in a conversion.
  Lsn limit_checkpoint(Lsn destaged_lsn) {
    return std::min(destaged_lsn_ = destaged_lsn, checkpoint_limit_);
  }
  Lsn get_destaged_lsn() const { return std::max(destaged_lsn_, checkpoint_lsn_); }
  Lsn get_checkpoint_limit() const { return checkpoint_limit_; }
  void set_checkpoint_limit(Lsn lsn) { checkpoint_limit_ = lsn; }
  // `lsn` must be a persisted checkpoint_lsn (safety rule 3).
  void release_through(Lsn lsn);
  // Releases every record, and leaves the volume's entry in the cache file to its next user.
  void release_deleted_volume();
  // Returns whether records up to the checkpoint, or invalidated ones, have yet to be freed.
  bool is_releasing() const {
    return cleanup_.is_invalidating ||
           (!records_.empty() && records_.front()->descriptor.lsn <= checkpoint_lsn_);
  }
  // Returns whether a later slice of the CleanupQueue may free records.
  bool has_obsolete_records() const { return cleanup_.has_discards() || is_releasing(); }
  // Frees obsolete records while the CleanupQueue has steps left, and then joins that queue.
  void free_obsolete_records();
  // Frees committed records too, so the volume's journal must hold them. Returns false if the
  // CleanupQueue has run out of steps, and a later slice must call it again.
  [[nodiscard]] bool discard_above(Lsn lsn);
  // Frees the uncommitted records for which `is_void` returns true.
  void discard_uncommitted(const std::function<bool(const RecordDescriptor&)>& is_void);
  // Returns whether `record` voids a committed record. A takeover that lost an acknowledged write
  // causes that, and this cache must then be invalidated.
  bool has_void_commit(const RecoveryRecord& record) const {
    return last_committed_ != nullptr &&
           record.is_cut_off(last_committed_->descriptor.epoch, last_committed_->descriptor.lsn);
  }
  // Releases all records, and marks the log damaged until a resync or a replay has rebuilt it.
  void invalidate();

  // Copies the latest committed contents of consecutive sectors of one page to `output`. This and
  // the next function ignore the records above `max_lsn`.
  PageLookup read_sectors(uint64_t offset_bytes, MutableBytes output, Lsn max_lsn = UINT64_MAX);
  // Returns the latest committed record for each sector of the page that no discard has followed.
  std::array<CachedRecord*, sectors_per_page> find_latest_records(uint64_t page_index,
                                                                  Lsn max_lsn = UINT64_MAX) const {
    return find_latest_records(page_index, zero_ranges_.find_lsn(page_index, max_lsn), max_lsn);
  }
  bool is_page_discarded(uint64_t page_index) const {
    return zero_ranges_.find_lsn(page_index) != 0;
  }
  // Returns whether any record, committed or not, may overlap the page.
  bool may_overlap(uint64_t page_index) const;
  CachedRecord* find_record(const RecordDescriptor& descriptor) const;

  Bytes get_data(const CachedRecord& record) const {
    return cache_.file.get_data(cache_.pool.get_frame(record), record.descriptor);
  }
  // Fills `output` from the record's sectors, without their first `skipped_bytes`.
  void copy_sectors(const CachedRecord& record, size_t skipped_bytes, MutableBytes output) const {
    if (record.descriptor.kind == RecordKind::pattern) {
      fill_with_pattern(output, record.descriptor.argument);
    } else {
      std::memcpy(output.data(), &get_data(record)[skipped_bytes], output.size());
    }
  }
  // Returns whether the record's data is present and matches its checksum. If not, it reports the
  // record to on_data_missing.
  bool verify_data(CachedRecord& record);
  // Returns whether `output` has intact sectors. The verification follows the copy, so it also
  // detects a corruption of the cache during the call.
  bool copy_verified_sectors(CachedRecord& record, size_t skipped_bytes, MutableBytes output) {
    if (record.data_state == DataState::present) {
      copy_sectors(record, skipped_bytes, output);
    }
    return verify_data(record);
  }
  Callback<void(const CachedRecord&)> on_data_missing;
  // Passes the record's payload to `copy`, for a journal. If the cache has corrupted it by then,
  // and find_original_data has it, this repairs the record and calls `copy` again.
  void copy_uncommitted_data(CachedRecord& record, absl::FunctionRef<void(Bytes)> copy);
  // Returns the data of an uncommitted record from its request's buffer, or nothing.
  Callback<Bytes(const RecordDescriptor&)> find_original_data;
  // Returns an LSN above which no record is unverified since the boot, or was found corrupt.
  Lsn get_last_suspect_lsn() const { return last_suspect_lsn_; }
  // Returns whether any record was found corrupt, and has been neither restored nor freed.
  bool has_corrupt_records() const { return corrupt_record_count_ > 0; }
  // Every record has been verified since the boot. Corrupt ones stay suspect.
  void mark_scrubbed() { last_suspect_lsn_ = has_corrupt_records() ? last_suspect_lsn_ : 0; }

  void check_invariants() const;

 private:
  friend class CleanupQueue;
  friend class LogCursor;

  // The committed discards whose records have yet to be freed. They are found by page or, if the
  // log has fewer records than that, by one sweep of the log for all discards.
  struct Cleanup {
    struct Discard {
      uint64_t next_page_index = 0;
      uint64_t end_page_index = 0;
      Lsn lsn = 0;
    };

    std::vector<Discard> page_ranges;
    uint64_t page_count = 0;                    // Of page_ranges.
    CachedRecord* next_swept_record = nullptr;  // Null between sweeps.
    Lsn sweep_end_lsn = 0;
    bool needs_sweep = false;
    bool is_invalidating = false;
    bool is_queued = false;

    bool has_discards() const {
      return page_count > 0 || needs_sweep || next_swept_record != nullptr;
    }
  };

  // Returns the last record at or below `lsn`, or null.
  CachedRecord* find_position(Lsn lsn);
  void add_record(CachedRecord* position, const RecordDescriptor& descriptor,
                  std::optional<Bytes> data);
  void link_record(CachedRecord* position, CachedRecord& record);
  void free_record(CachedRecord& record);
  void free_superseded_records(const RecordDescriptor& successor);
  // Frees those of the page that no barrier separates from `lsn`.
  void free_superseded_records(uint64_t page_index, Lsn lsn);
  void add_discard(const RecordDescriptor& descriptor);
  void release_first_record();
  void free_last_invalidated_record();
  void free_next_discarded_page();
  void sweep_next_record();
  // Returns the latest committed record for each sector, above `zero_lsn` and up to `max_lsn`.
  std::array<CachedRecord*, sectors_per_page> find_latest_records(uint64_t page_index, Lsn zero_lsn,
                                                                  Lsn max_lsn) const;
  void store_complete_lsn(Lsn lsn);
  void store_record_count(uint32_t record_count, bool is_changing);

  ShardCache& cache_;
  const uint32_t volume_index_;
  VolumeEntry entry_;
  IntrusiveList<CachedRecord, std::identity> records_;
  std::vector<RecordDescriptor> barriers_;
  Cleanup cleanup_;
  std::vector<LogCursor*> cursors_;
  CachedRecord* last_committed_ = nullptr;
  CachedRecord* last_inserted_ = nullptr;
  Lsn checkpoint_lsn_ = 0;
  Lsn destaged_lsn_ = 0;
  Lsn checkpoint_limit_ = UINT64_MAX;
  Lsn commit_lsn_ = 0;
  Lsn withheld_lsn_ = UINT64_MAX;
  Lsn last_zero_range_lsn_ = 0;
  Lsn last_suspect_lsn_ = 0;
  uint32_t corrupt_record_count_ = 0;
  bool is_backfilling_ = false;
  bool has_unverified_end_ = false;
  bool is_deleted_ = false;
  ZeroRangeMap zero_ranges_;  // Committed ones only.
};

}  // namespace dyad
