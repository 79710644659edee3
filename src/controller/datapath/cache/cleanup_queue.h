#pragma once

#include <cstdint>
#include <deque>

namespace dyad {

class VolumeLog;

// Bounds the work that a shard's logs spend on freeing obsolete records in one loop iteration. A
// step visits one record or one page. A log that runs out of steps continues in a later slice.
class CleanupQueue {
 public:
  // Allows `step_count` steps until the next call, and gives them to the waiting logs in turn.
  void start_slice(size_t step_count);
  bool is_empty() const { return logs_.empty(); }

 private:
  friend class VolumeLog;

  size_t remaining_step_count_ = SIZE_MAX;
  std::deque<VolumeLog*> logs_;
};

}  // namespace dyad
