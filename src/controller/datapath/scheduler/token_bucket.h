#pragma once

#include <algorithm>

#include "common/base/time.h"

namespace dyad {

using Seconds = std::chrono::duration<double>;

// A token bucket that may go into debt, so that a charge of any size passes. A change of the rate
// applies to the debt too.
class TokenBucket {
 public:
  // An idle bucket saves up `burst_duration` of its rate.
  explicit TokenBucket(Duration burst_duration) : burst_seconds_(Seconds(burst_duration).count()) {}

  // Adds the tokens of the time since the last call.
  void refill(double tokens_per_second, TimePoint now) {
    const double elapsed_seconds =
        refill_time_ == TimePoint::min() ? burst_seconds_ : Seconds(now - refill_time_).count();
    balance_ = std::min(balance_ + elapsed_seconds * tokens_per_second,
                        burst_seconds_ * tokens_per_second);
    tokens_per_second_ = tokens_per_second;
    refill_time_ = now;
  }
  void charge(uint64_t token_count) { balance_ -= static_cast<double>(token_count); }
  bool has_debt() const { return balance_ < 0; }
  bool is_half_full() const { return 2 * balance_ >= burst_seconds_ * tokens_per_second_; }
  void cancel_debt() { balance_ = std::max(balance_, 0.0); }

  // Returns the time until the debt is repaid, or `max_delay` if that is less.
  Duration get_delay(Duration max_delay) const {
    if (!has_debt()) {
      return {};
    }
    return -balance_ >= Seconds(max_delay).count() * tokens_per_second_
               ? max_delay
               : std::chrono::ceil<Duration>(Seconds(-balance_ / tokens_per_second_));
  }

 private:
  double burst_seconds_;
  double balance_ = 0;
  double tokens_per_second_ = 0;
  TimePoint refill_time_ = TimePoint::min();
};

}  // namespace dyad
