// Admits writes against the partition's free space, and decides when to collect (rule S9).
//
// Invariants:
// - The free segments hold every admitted record, beside the reserves of the collector and the map.
// - No round moves more than its reserve, and if merges have taken that, a second task frees the
//   segments that they have emptied, and the map lends what it can. In rare cases collection
//   still waits for itself (KI-92).
// - It reports a full partition only after destage, merges and collection have found nothing to
//   free, and the pool has had time to transfer a region. That lasts until space is freed or added.
#pragma once

#include "controller/store/collector/early_merger.h"
#include "controller/store/collector/segment_collector.h"
#include "controller/store/collector/space_plan.h"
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
    // A drive's failure releases the spare regions, which are for the rebuild.
    return was_full_ && context_.assignment.is_degraded ? WriteSpace::full
                                                        : admit_pages(record_count);
  }
  // The same for a rebuild's spare units.
  WriteSpace admit_pages(uint64_t record_count) {
    if (record_count > admissible_count_) {
      return admit_with_new_plan(record_count);
    }
    admissible_count_ -= record_count;
    return WriteSpace::available;
  }
  // As of the last plan, less what was admitted since. While the collector is the limit, it rises
  // at the rate at which that frees space.
  uint64_t get_admissible_page_count() const { return admissible_count_; }
  // See BackingStore::get_headroom.
  double get_headroom() const;
  // Returns false while the collector needs the free segments that a checkpoint would take.
  bool allows_checkpoint() const { return has_room_for_moves() || is_exhausted_; }
  CollectorStatistics get_statistics() const { return collector_.get_statistics(); }

 private:
  // Whatever can give the collector new work changes it.
  using ChangeMark = std::tuple<DestageStatistics, size_t, uint32_t>;

  void update_reserves();
  WriteSpace admit_with_new_plan(uint64_t record_count);
  uint64_t get_relief_mark() const;
  SpaceInputs get_inputs() const;
  ChangeMark get_change_mark() const;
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
  std::optional<TimePoint> full_start_time_;
  bool has_region_wait_expired_ = false;
  std::optional<uint64_t> full_mark_;  // The relief mark at which the partition became full.
  bool was_full_ = false;              // When it last had its full protection.

  uint64_t refused_count_ = 0;
  TimePoint refusal_time_;
  // What the last rounds have freed becomes admissible evenly over this period.
  uint64_t withheld_count_ = 0;
  TimePoint withhold_start_time_;
  TimePoint withhold_end_time_;

  ChangeMark change_mark_;
  // Since the last change:
  uint64_t max_free_bytes_ = 0;
  uint32_t futile_round_count_ = 0;
  bool has_finished_merges_ = false;
  bool is_exhausted_ = false;  // Collection cannot raise the headroom.
  bool is_compact_ = false;

  TimePoint next_evacuation_time_;
  TimePoint sweep_time_;
  uint64_t swept_dead_count_ = 0;

  SegmentCollector collector_;
  EarlyMerger merger_{parts_.services, parts_.segments.get_roots()};
  TaskGroup tasks_;
};

}  // namespace dyad
