#pragma once

#include <optional>

#include "common/base/time.h"
#include "controller/datapath/cache/shard_cache.h"

namespace dyad {

// Supplies the frames of one journal replay. With priority, which one replay of a controller has at
// a time, it gets half of the frames that destage frees, so new writes cannot take them all.
class ReplayFrameSource {
 public:
  explicit ReplayFrameSource(ShardCache& cache) : cache_(cache) {}
  ReplayFrameSource(const ReplayFrameSource&) = delete;
  ReplayFrameSource& operator=(const ReplayFrameSource&) = delete;
  ~ReplayFrameSource() { release_priority(); }

  bool has_priority() const { return has_priority_; }
  // Does nothing while another replay has the priority.
  void request_priority() { has_priority_ = has_priority_ || cache_.pool.try_begin_replay_wait(); }
  void release_priority() {
    if (std::exchange(has_priority_, false)) {
      cache_.pool.end_replay_wait();
      cache_.frames.collect_unused_donations();
    }
  }

  // Returns false if the cache is full.
  bool make_frame_available(bool may_use_mirror_reserve, TimePoint now) {
    FrameAllocator& frames = cache_.frames;
    if (has_priority_) {
      if (frames.acquire_replay_frame()) {
        shortage_start_time_.reset();
        return true;
      }
      shortage_start_time_ = shortage_start_time_.value_or(now);
      if (get_shortage_duration(now) < floor_use_delay) {
        return false;
      }
    }
    if (!frames.ensure_available(1) && may_use_mirror_reserve && frames.get_mirror_reserve() > 0) {
      frames.draw_from_mirror_reserve();
    }
    return frames.ensure_available(1);
  }

  // With priority, returns for how long destage has supplied no frame that the replay asked for.
  Duration get_shortage_duration(TimePoint now) const {
    return now - shortage_start_time_.value_or(now);
  }

 private:
  // The shard's other volumes need its floor for their writes, so the replay takes that last.
  static constexpr Duration floor_use_delay = 250ms;

  ShardCache& cache_;
  bool has_priority_ = false;
  std::optional<TimePoint> shortage_start_time_;
};

}  // namespace dyad
