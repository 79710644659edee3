#pragma once

#include "controller/datapath/scheduler/token_bucket.h"

namespace dyad {

// The budget that an operator has set for one volume. A rate of 0 is no limit.
class VolumeLimiter {
 public:
  VolumeLimiter(uint64_t operations_per_second, uint64_t bytes_per_second)
      : operations_per_second_(operations_per_second), bytes_per_second_(bytes_per_second) {}

  // Returns how long a request must wait, or `max_delay` if that is less.
  Duration get_delay(uint64_t byte_count, TimePoint now, Duration max_delay);
  void charge_request(uint64_t byte_count);

 private:
  static constexpr Duration burst_duration = 50ms;

  uint64_t operations_per_second_;
  uint64_t bytes_per_second_;
  TokenBucket operations_{burst_duration};
  TokenBucket bytes_{burst_duration};
  // Small requests do not wait for the debt of a large one until they have used as many bytes.
  uint64_t small_request_credit_bytes_ = 0;
};

}  // namespace dyad
