// Restores a partition's redundancy after drives have failed, by giving each affected segment a
// spare unit in place of each missing one. Its only state is the segment table, so a new holder
// continues where the last root left off.
//
// Invariants:
// - A spare unit enters the table only once all its rows are durable.
// - The reported protection holds for every root that can be chosen: a root has been committed
// since
//   it was measured, under the same drives.
#pragma once

#include "controller/store/rebuild/segment_restorer.h"

namespace dyad {

class Rebuilder {
 public:
  struct Hooks {
    // Makes the streams leave their open segments that lack a column, and the journal give up all
    // of those.
    std::function<void()> leave_degraded_segments;
    // Returns whether so many pages can be taken without delaying a write that was admitted (S9).
    std::function<bool(uint64_t page_count)> has_headroom;
  };

  Rebuilder(StoreContext& context, SegmentStore& segments, Hooks hooks)
      : context_(context), segments_(segments), hooks_(std::move(hooks)) {}

  // Call it once the partition may write.
  void open() { tasks_.spawn(run_rebuilds()); }
  RebuildProgress get_progress() const;

 private:
  struct Survey {
    uint32_t max_missing_column_count = 0;
    uint64_t missing_bytes = 0;
    std::vector<SegmentId> urgent_ids;  // They have no redundancy left.
    std::vector<SegmentId> other_ids;
    bool needs_restripe = false;
  };

  bool is_rebuild_due() const;
  Task<> run_rebuilds();
  Task<Survey> survey_segments();
  Task<> rebuild_segments(std::span<const SegmentId> ids);
  Task<> rebuild_segment(SegmentId id);

  StoreContext& context_;
  SegmentStore& segments_;
  const Hooks hooks_;
  DriveSet surveyed_drives_;
  std::optional<uint32_t> missing_column_count_;  // Under surveyed_drives_.
  std::optional<TimePoint> start_time_;
  uint64_t copied_bytes_ = 0;
  uint64_t remaining_bytes_ = 0;
  uint64_t replaced_unit_count_ = 0;
  TaskGroup tasks_{context_.condition};
};

}  // namespace dyad
