// Decides when the drive files of one file system sync. It does no I/O and reads no clock.
//
// A sync of a sparse file costs three or four disk commands, whatever it covers. Unpaced, the syncs
// of 24 busy files take half of a disk's commands. So while more files are busy than one stripe has
// columns, they sync in rounds: each sync covers more writes, and a round shares its inode blocks
// and flushes. journal/decisions/level-4-on-a-disk.md has the measurements.
//
// Invariants:
// - A round begins at a time, and waits for no file. So a hung one delays no other.
// - No sync is delayed by more than max_round_interval.
#pragma once

#include <algorithm>

#include "common/base/limits.h"
#include "common/base/time.h"

namespace dyad::enclosure {

class SyncPacer {
 public:
  static constexpr uint32_t max_unpaced_file_count = drive_count / 2;
  static constexpr Duration max_round_interval = 16ms;

  // A file is busy while it syncs or waits for a round.
  void add_busy_file() { ++busy_file_count_; }
  void remove_busy_file() { --busy_file_count_; }

  // Returns when a sync that is requested at `now` begins.
  TimePoint schedule_sync(TimePoint now) {
    if (busy_file_count_ <= max_unpaced_file_count) {
      return now;
    }
    if (now > round_time_) {
      const Duration interval = std::min(mean_sync_duration_ * interval_factor, max_round_interval);
      round_time_ = std::max(now, round_time_ + interval);
    }
    return round_time_;
  }

  void record_sync(Duration duration) {
    mean_sync_duration_ +=
        (std::min(duration, max_round_interval) - mean_sync_duration_) / sample_count;
  }

 private:
  // Syncs then run for a third of the time, so a fast disk gets short rounds.
  static constexpr int interval_factor = 3;
  // The mean is a moving average over about so many syncs.
  static constexpr int sample_count = 64;

  uint32_t busy_file_count_ = 0;
  Duration mean_sync_duration_{};
  TimePoint round_time_ = TimePoint::min();
};

}  // namespace dyad::enclosure
