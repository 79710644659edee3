// Restores a partition's redundancy after drives have failed, by giving each affected segment a
// spare unit in place of each missing one. Its only state is the segment table, so a new holder
// continues where the last root left off.
//
// Invariants:
// - A spare unit enters the table only once all its rows are durable.
// - The reported protection holds for every root that can be chosen: a root has been committed
//   since it was measured, under the same drives.
// - An abandoned or damaged segment gets no spare unit. It is evacuated, which records its losses
// in the map.
#pragma once

#include "controller/store/rebuild/segment_restorer.h"

namespace dyad {

class Rebuilder {
 public:
  struct Hooks {
    // Makes the streams leave their open segments that lack a column, and the journal give up all
    // of those.
    std::function<void()> leave_degraded_segments;
    // Returns whether one can be taken without delaying a write that was admitted (S9).
    std::function<bool()> admit_spare_unit;
  };

  // `partition_count` is that of the array.
  Rebuilder(StoreContext& context, SegmentStore& segments, uint32_t partition_count, Hooks hooks);

  // Call it once the partition may write.
  void open() {
    tasks_.spawn(run_rebuilds());
    tasks_.spawn(run_root_moves());
  }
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
  Task<> run_root_moves();
  Task<Survey> survey_segments();
  // It begins no further segment once it has replaced `max_unit_count` units.
  Task<> rebuild_segments(std::span<const SegmentId> ids, size_t max_unit_count = SIZE_MAX);
  bool request_evacuation_if_due(const SegmentInfo& segment, uint32_t missing_count);
  Task<> rebuild_segment(SegmentId id, PacedJob& job);
  // Moves units from the fullest drives to the replacements, in one pass over the segments.
  Task<> rebalance_drives();
  // Returns the column of `layout` that a replacement should take over.
  std::optional<uint32_t> choose_rebalanced_column(const SegmentLayout& layout) const;
  // Gives as many of `columns` as it can a spare unit. Returns the bytes that it has copied to
  // them.
  Task<uint64_t> move_columns(SegmentInfo segment, ColumnSet columns, PacedJob& job);

  StoreContext& context_;
  SegmentStore& segments_;
  const Hooks hooks_;
  const size_t max_rebuild_count_;
  DriveSet balanced_drives_ = context_.assignment.drives;
  bool is_balanced_ = false;  // Under balanced_drives_.
  DriveSet surveyed_drives_;
  std::optional<uint32_t> missing_column_count_;  // Under surveyed_drives_.
  std::optional<TimePoint> start_time_;
  uint64_t copied_bytes_ = 0;
  uint64_t remaining_bytes_ = 0;
  uint64_t replaced_unit_count_ = 0;
  TaskGroup tasks_{context_.condition};
};

}  // namespace dyad
