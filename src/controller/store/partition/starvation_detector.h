// Detects that the journal leaves too little of the drives to an urgent destage. The journal then
// grows until it stops the hosts. It does no I/O and reads no clock.
#pragma once

#include "common/base/time.h"

namespace dyad {

class StarvationDetector {
 public:
  static constexpr Duration period = 250ms;

  struct Sample {
    TimePoint time;
    bool is_waiting_for_drives = false;  // Urgent destage has batches in flight.
    uint64_t journaled_count = 0;        // Records, since the partition was opened.
    uint64_t destaged_count = 0;         // Pages, likewise.
  };

  // Returns whether destage waited for most of the last period, and still wrote under twice the
  // records that the journal gained.
  bool add_sample(const Sample& sample) {
    if (sample.is_waiting_for_drives && last_time_ > TimePoint::min()) {
      wait_duration_ += sample.time - last_time_;
    }
    last_time_ = sample.time;
    if (sample.time >= start_.time + period) {
      is_starved_ =
          2 * wait_duration_ > period && sample.destaged_count - start_.destaged_count <
                                             2 * (sample.journaled_count - start_.journaled_count);
      start_ = sample;
      wait_duration_ = {};
    }
    return is_starved_;
  }

 private:
  Sample start_{.time = TimePoint::min()};
  TimePoint last_time_ = TimePoint::min();
  Duration wait_duration_{};
  bool is_starved_ = false;
};

}  // namespace dyad
