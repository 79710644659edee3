#pragma once

#include <array>

#include "common/base/ids.h"
#include "common/base/log.h"
#include "common/base/time.h"

namespace dyad {

// Logs why writes wait, at most once a minute for each cause.
class ConditionLog {
 public:
  enum Condition : uint8_t {
    cache_full,
    journal_full,
    ghost_suspected,
    store_full,
    condition_count
  };

  ConditionLog() { next_times_.fill(TimePoint::min()); }

  void report_condition(Condition condition, VolumeId volume_id, TimePoint now) {
    constexpr std::array descriptions{"cache space", "journal space", "a liveness proof",
                                      "space in the pool"};
    if (now >= next_times_[condition]) {
      next_times_[condition] = now + 1min;
      log_info("volume {}: a write waits for {}", volume_id, descriptions[condition]);
    }
  }

 private:
  std::array<TimePoint, condition_count> next_times_;
};

}  // namespace dyad
