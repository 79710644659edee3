// Verifies and repairs the data and the parities of all segments that have rows, and then renews
// the journal and the root, once for each request in the assignment. Its cursor is in the root, so
// a new holder continues it.
#pragma once

#include "controller/store/rebuild/maintenance_state.h"
#include "controller/store/rebuild/segment_restorer.h"

namespace dyad {

class Scrubber {
 public:
  struct Hooks {
    // See JournalStream::renew_segments.
    std::function<Task<uint32_t>(Duration timeout)> renew_journal;
    // Counts the volumes' blocks that give media errors, with every loss that was reported before.
    std::function<Task<uint64_t>()> count_lost_blocks;
  };

  Scrubber(StoreContext& context, SegmentStore& segments, MaintenanceState& state, Hooks hooks)
      : context_(context), segments_(segments), state_(state), hooks_(std::move(hooks)) {}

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
  const Hooks hooks_;
  PartitionScrub last_result_;
  TaskGroup tasks_{context_.condition};
};

}  // namespace dyad
