#pragma once

#include <map>
#include <memory>

#include "common/io/reactor.h"

namespace dyad {

// The timers of one event loop, on the machine's monotonic clock.
class TimerQueue {
 public:
  std::unique_ptr<Timer> create_timer(Callback<void()> on_expiry);

  // Returns TimePoint::max() if no timer is pending.
  TimePoint get_next_deadline() const {
    return deadlines_.empty() ? TimePoint::max() : deadlines_.begin()->first;
  }

  // Fires the timers whose deadline precedes `time`, so none that was started after `time`.
  void fire_timers_before(TimePoint time);

 private:
  class QueuedTimer;
  using DeadlineMap = std::multimap<TimePoint, QueuedTimer*>;

  DeadlineMap deadlines_;
};

}  // namespace dyad
