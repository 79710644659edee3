#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <set>

#include "controller/datapath/journal/journal_pressure.h"
#include "controller/datapath/journal_pool/pool_assignment.h"
#include "controller/datapath/journal_pool/pool_format.h"
#include "controller/datapath/journal_pool/segment.h"

namespace dyad {

// Moves a shard's segments through their states, and writes their headers. It keeps segments ready,
// and frees a closed one only when nothing in it is live. In the background it writes each free
// segment once, so that journal writes allocate no space in the drives' files. After a volume's
// deletion, the same writes erase every segment that has been used.
class SegmentAllocator : private DriveCompletionHandler {
 public:
  // `write_wait_time` is that of SchedulerTotals.
  SegmentAllocator(Reactor& reactor, DriveQueue& foreground_drives, DriveQueue& background_drives,
                   const PoolAssignment& pool, uint32_t shard_index, LivenessTest is_live,
                   const std::atomic<TimePoint>& write_wait_time);

  std::span<Segment> get_segments() { return segments_; }
  // Takes an unscanned segment, once a scan has added its ranges. They count even if `header`
  // states that it is free.
  void adopt_segment(Segment& segment, const SegmentHeader& header, bool needs_headers);

  // Returns a segment that is now active, or null if none is ready.
  Segment* activate_segment();
  void close_segment(Segment& segment);
  // Call it before a record of the volume is written to a segment.
  void add_volume(VolumeId volume_id) { volume_ids_.insert(volume_id); }
  bool is_next_segment_erased() const { return !ready_.empty() && !ready_.back()->needs_erasure; }

  // While it is disabled, segments are written only to erase them.
  void set_preallocates(bool is_enabled);
  // Returns whether a preallocation or an erasure is under way or due.
  bool is_preallocating() const;
  // Starts to open free segments, until enough are ready.
  void poll();
  // Frees the closed segments that are dead, and finds the urgent ones. Returns whether it should
  // be called again.
  bool reclaim_segments();

  // Returns whether no further segment can be opened before a checkpoint, or before the slow end of
  // a preallocation.
  bool is_full() const {
    const size_t preallocating_count = preallocation_.segment != nullptr ? 1 : 0;
    return closed_.size() + unscanned_count_ + active_count_ + preallocating_count ==
           segments_.size();
  }
  JournalPressure get_pressure() const;
  // It is `exhausted` if only the reserve is left, which is a sixteenth of the segments, and the
  // volume keeps an older segment from being freed.
  JournalPressure get_volume_pressure(VolumeId volume_id) const;
  bool has_unscanned_segments() const { return unscanned_count_ > 0; }
  // Returns the LSN up to which the volume's checkpoint would help to free the oldest segments.
  Lsn get_urgent_lsn(VolumeId volume_id) const;
  uint64_t get_drive_error_count() const { return drive_error_count_; }

  void check_invariants() const;

 private:
  size_t get_scanned_count() const { return segments_.size() - unscanned_count_; }
  // Returns how many segments are preallocated: the shard's share of the cache.
  size_t get_working_count() const {
    return std::max(
        get_scanned_count() / JournalPoolLayout::cache_multiple,
        std::min<size_t>(get_scanned_count(), JournalPoolLayout::min_segments_per_shard));
  }
  // Returns how many closed segments may stay before their records become urgent.
  size_t get_retained_count() const { return get_working_count() / 2; }
  size_t get_unreserved_count() const { return get_scanned_count() - get_scanned_count() / 16; }
  bool is_using_reserve() const { return closed_.size() > get_unreserved_count(); }
  SegmentHeader make_header(const Segment& segment);
  void write_headers(Segment& segment, Segment::State state);
  void complete_header_write(Segment& segment, DriveStatus status);
  void add_free_segment(Segment& segment, bool should_use_first);
  bool is_dead(Segment& segment);
  bool is_deleted(VolumeId volume_id);
  void adopt_volumes(Segment& segment, const SegmentHeader& header, bool is_free);
  void mark_segments_for_erasure();
  bool is_preallocation_paced() const { return !closed_.empty(); }
  bool has_space_to_preallocate(size_t segment_count) const;
  bool yield_to_host_writes();
  void schedule_preallocation();
  void mark_urgent_segments();
  void replace_unallocated_ready_segment();
  void preallocate_next_part();
  void complete_preallocation_write(DriveStatus status);
  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;

  Reactor& reactor_;
  const JournalPoolLayout layout_;
  DrivePort port_;
  DrivePort background_port_;
  LivenessTest is_live_;
  const std::atomic<TimePoint>& write_wait_time_;
  std::optional<TimePoint> yield_start_time_;
  std::vector<Segment> segments_;
  std::vector<Segment*> free_;  // The last one is used first.
  std::vector<Segment*> ready_;
  std::vector<Segment*> closed_;  // Oldest first.
  size_t unscanned_count_;
  size_t opening_count_ = 0;
  size_t active_count_ = 0;
  bool preallocates_ = false;
  uint64_t header_sequence_ = 0;
  uint64_t drive_error_count_ = 0;
  TimePoint retry_time_ = TimePoint::min();
  std::map<VolumeId, Lsn> urgent_lsns_;
  std::set<VolumeId> volume_ids_;  // Of all host data in the segments that need no erasure.

  struct Preallocation {
    Segment* segment = nullptr;  // It is free, but not in free_.
    uint64_t written_bytes = 0;  // Of the segment, and then of its index.
    uint64_t submitted_bytes = 0;
    TimePoint submit_time;
  } preallocation_;
  std::unique_ptr<Timer> preallocation_timer_;
};

}  // namespace dyad
