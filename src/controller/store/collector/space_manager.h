// Admits writes against the partition's free space, and decides when to collect (rule S9).
//
// Invariants:
// - The free segments hold every admitted record, beside the reserves of the collector and the map.
// - While the collector has work, only it and the map may take its reserve. A round plans with that
//   reserve alone, checkpoints and merges leave it what it has planned with, and its moves may also
//   take the map's. So it does not wait for the space that it is about to free.
// - A write is refused only if it does not fit, and no space is on its way: see expects_space.
#pragma once

#include "controller/store/collector/early_merger.h"
#include "controller/store/collector/segment_collector.h"
#include "controller/store/collector/space_plan.h"
#include "controller/store/collector/space_search.h"
#include "controller/store/destage/partition_destager.h"
#include "controller/store/journal_stream/journal_stream.h"

namespace dyad {

struct SpaceSettings {
  // The partition's share of the cache. It keeps reserved_cache_count times that free, if it can.
  uint64_t cache_page_count = 0;
  // After a takeover, the drives are left to the hosts' backlog for this long, unless writes would
  // wait.
  Duration collection_pause = 1s;
  double max_adoption_fill = 0;  // See JournalStreamOptions.
};

class SpaceManager {
 public:
  struct Parts {
    BlockServices services;
    SegmentStore& segments;
    StreamWriter& destage_writer;
    StreamWriter& moved_writer;
    StreamWriter& map_writer;
    PartitionDestager& destager;
    JournalStream& journal;
  };

  SpaceManager(const Parts& parts, const SpaceSettings& settings);

  // Call it once the partition may write. `is_takeover` is whether an earlier holder has used it.
  void open(bool is_takeover);
  // Follows the present state. It also runs by itself, but only ten times a second.
  void update_plan();

  // See BackingStore::admit_records.
  WriteSpace admit_records(uint64_t record_count) {
    if (record_count > admissible_count_) {
      return admit_with_new_plan(record_count);
    }
    admissible_count_ -= record_count;
    return WriteSpace::available;
  }
  // Returns whether a rebuild may take a spare unit.
  bool admit_spare_unit();
  // As of the last plan, less what was admitted since. While the collector is the limit, it rises
  // at the rate at which that frees space.
  uint64_t get_admissible_page_count() const { return admissible_count_; }
  // See BackingStore::get_headroom.
  double get_headroom() const;
  // These return false while the collector needs the free segments that those would take.
  bool allows_checkpoint() const {
    return allows_merge() && (has_room_for_moves() || is_exhausted());
  }
  bool allows_merge() const { return collector_.has_spare_room(); }
  // Returns whether it is freeing space that may let the partition return a region.
  bool is_freeing_space() const;
  CollectorStatistics get_statistics() const { return collector_.get_statistics(); }

 private:
  void update_reserves();
  WriteSpace admit_with_new_plan(uint64_t record_count);
  void note_refusal(uint64_t page_count);
  // Returns whether collection cannot raise the headroom, as far as that is worth finding out.
  bool is_exhausted() const;
  bool expects_space() const;
  SpaceInputs get_inputs() const;
  SpaceEvents get_events() const;
  uint64_t count_prospective_free_bytes() const;
  uint64_t count_withheld_pages(TimePoint now) const;
  bool needs_early_destage(const SpaceInputs& inputs) const;
  uint64_t count_journal_growth_segments() const;
  bool is_space_ample() const;
  bool has_room_for_moves() const;
  // Returns whether it collects only what writes or the drives' file system need now.
  bool is_paused() const;
  bool needs_headroom() const;
  // Returns the share of live pages in the allocated segments below which it collects without need.
  double get_min_fill() const;
  bool needs_compaction() const;
  bool needs_evacuation() const;
  bool is_sweep_due() const;
  RoundLimits make_limits(VictimPolicy policy, double max_utilization) const;

  Task<> run_collection();
  Task<> collect_for_headroom();
  Task<RoundResult> run_paced_round(RoundLimits limits);
  Task<> evacuate_region();
  void end_sparse_segments();
  Task<> sweep_empty_segments();
  Task<> run_map_relief();

  const Parts parts_;
  const SpaceSettings settings_;
  StoreContext& context_;
  SegmentTable& table_;
  const std::unique_ptr<Timer> update_timer_;
  bool is_open_ = false;
  bool is_collecting_ = false;
  TimePoint pause_end_time_;
  TimePoint shortage_end_time_ = TimePoint::min();  // From then on, it relies on grants.

  // As of the last plan.
  SpacePlan plan_;
  SpaceReserves reserves_;  // Those of the table.
  TimePoint plan_time_;
  uint64_t admissible_count_ = 0;
  bool is_collection_due_ = false;
  TimePoint region_wait_start_time_;  // When space was last on its way without a transfer.

  uint64_t refused_count_ = 0;
  TimePoint refusal_time_;
  // What the last rounds have freed becomes admissible evenly over this period.
  uint64_t withheld_count_ = 0;
  TimePoint withhold_start_time_;
  TimePoint withhold_end_time_;

  SpaceSearch search_;
  // After a compaction that freed nothing, the next waits until another segment's pages have died,
  // or the minimum fill has risen.
  double compaction_fill_ = 0;
  uint64_t compaction_dead_count_ = 0;

  TimePoint next_evacuation_time_;
  TimePoint sweep_time_;
  uint64_t swept_dead_count_ = 0;

  SegmentCollector collector_;
  EarlyMerger merger_{parts_.services, parts_.segments.get_roots()};
  TaskGroup tasks_;
};

}  // namespace dyad
