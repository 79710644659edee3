// Verifies and repairs the data and the parities of all segments that have rows, once for each
// request in the assignment. A new holder begins an unfinished scrub again.
#pragma once

#include "controller/store/rebuild/segment_restorer.h"

namespace dyad {

class Scrubber {
 public:
  Scrubber(StoreContext& context, SegmentStore& segments)
      : context_(context), segments_(segments) {}

  // Call it once the partition may write.
  void open() { tasks_.spawn(run_scrubs()); }
  const PartitionScrub& get_last_result() const { return last_result_; }

 private:
  Task<> run_scrubs();
  Task<PartitionScrub> scrub_segments(uint32_t number);

  StoreContext& context_;
  SegmentStore& segments_;
  PartitionScrub last_result_;
  TaskGroup tasks_{context_.condition};
};

}  // namespace dyad
