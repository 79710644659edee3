// Verifies and repairs the data and the parities of all segments that have rows, once for each
// request in the assignment. Its cursor is in the root, so a new holder continues it.
#pragma once

#include "controller/store/rebuild/maintenance_state.h"
#include "controller/store/rebuild/segment_restorer.h"

namespace dyad {

class Scrubber {
 public:
  // Counts the volumes' blocks that give media errors, with every loss that was reported before.
  using LostBlockCounter = std::function<Task<uint64_t>()>;

  Scrubber(StoreContext& context, SegmentStore& segments, MaintenanceState& state,
           LostBlockCounter count_lost_blocks)
      : context_(context),
        segments_(segments),
        state_(state),
        count_lost_blocks_(std::move(count_lost_blocks)) {}

  // Call it once the partition may write.
  void open() { tasks_.spawn(run_scrubs()); }
  const PartitionScrub& get_last_result() const { return last_result_; }

 private:
  Task<> run_scrubs();
  Task<> scrub_segments(ScrubCursor& cursor);
  Task<> scrub_segment(SegmentInfo segment, PacedJob& job, ScrubCursor& cursor);

  StoreContext& context_;
  SegmentStore& segments_;
  MaintenanceState& state_;
  const LostBlockCounter count_lost_blocks_;
  PartitionScrub last_result_;
  TaskGroup tasks_{context_.condition};
};

}  // namespace dyad
