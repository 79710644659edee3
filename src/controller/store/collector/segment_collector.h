// Empties and releases segments, in rounds that share one flush of the map and one root.
//
// Invariant: a victim is released only after its whole summary was checked against the map, and a
// state without any of its pages is published (rule S7). Live page counts only choose victims.
#pragma once

#include "controller/store/collector/block_mover.h"
#include "controller/store/runtime/paced_job.h"
#include "controller/store/segments/segment_store.h"

namespace dyad {

struct RoundLimits {
  VictimPolicy policy = VictimPolicy::greedy;
  double max_utilization = 0;  // By a victim's live page count.
  size_t max_victim_count = 0;
  // Of data pages, by the same counts. A victim that would exceed it is passed over.
  uint64_t max_moved_page_count = 0;
};

struct RoundResult {
  size_t victim_count = 0;
  uint64_t freed_page_count = 0;  // The capacity of the victims with data, less what was moved.
};

struct CollectorStatistics {
  uint64_t round_count = 0;
  uint64_t victim_count = 0;
  uint64_t moved_page_count = 0;
  uint64_t lost_page_count = 0;
};

class SegmentCollector {
 public:
  // `writer` is that of StreamKind::moved.
  SegmentCollector(const BlockServices& services, SegmentStore& segments, PageWriter& writer)
      : services_(services),
        table_(segments.get_table()),
        root_(segments.get_roots()),
        mover_(services, writer) {}

  // One at a time. Ends once a root without the victims is durable. It charges their moves to the
  // job, and takes no further victim once that has used its budget.
  Task<RoundResult> run_round(RoundLimits limits);
  // It needs no space and waits for no round, so it can free a round that waits for the map.
  Task<> release_empty_map_segments();

  // Returns how many pages the running round has moved, whose sources it has yet to release.
  uint64_t get_round_page_count() const {
    return mover_.get_moved_page_count() - round_start_count_;
  }
  // Returns whether the moves that the running round has yet to write leave a segment free.
  bool has_spare_room() const;
  CollectorStatistics get_statistics() const;
  PacedJob& get_job() { return job_; }

 private:
  uint32_t get_data_width() const;  // Of a new segment.
  uint64_t count_available_pages(uint64_t segment_page_count) const;
  bool has_room_for(const SegmentInfo& victim, const RoundLimits& limits) const;
  // Searches the map instead if a part is lost.
  Task<std::vector<SummaryEntry>> read_summary(const SegmentInfo& segment);
  Task<> empty_segment(const SegmentInfo& victim);

  const BlockServices services_;
  SegmentTable& table_;
  RootCommitter& root_;
  BlockMover mover_;
  PacedJob job_{services_.context};
  uint64_t round_start_count_ = 0;
  uint64_t planned_page_count_ = 0;  // The mover's moved pages, once the present victim is empty.
  uint64_t round_count_ = 0;
  uint64_t victim_count_ = 0;
};

}  // namespace dyad
