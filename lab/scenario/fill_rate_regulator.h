#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "common/base/time.h"

namespace dyad::scenario {

// Chooses the drives' rate while a cache without a battery fills. Destage gets what the journal
// leaves of that rate, so at a fixed rate it keeps up with hosts that write more slowly than they
// request. This finds the highest rate at which dirty data still grows by a fraction of that rate.
class FillRateRegulator {
 public:
  // Rates are in bytes per second. It starts at `max_rate`, which must be at least `min_rate`.
  FillRateRegulator(uint64_t min_rate, uint64_t max_rate)
      : min_rate_(min_rate), max_rate_(max_rate), rate_(max_rate) {}

  uint64_t get_rate() const { return rate_; }

  // Returns whether the rate has changed.
  bool add_sample(TimePoint time, uint64_t dirty_bytes) {
    const Sample sample{time, static_cast<double>(dirty_bytes)};
    const Sample start = period_start_.value_or(sample);
    if (time - start.time < period || min_rate_ == max_rate_) {
      period_start_ = start;
      return false;
    }
    period_start_ = sample;
    const auto rate = static_cast<double>(rate_);
    const double growth_rate = (sample.dirty_bytes - start.dirty_bytes) /
                               std::chrono::duration<double>(time - start.time).count();
    const double factor = std::clamp(1 + growth_rate / rate - target_growth_fraction, 0.8, 1.25);
    const uint64_t previous_rate = rate_;
    rate_ = std::clamp(static_cast<uint64_t>(factor * rate), min_rate_, max_rate_);
    return rate_ != previous_rate;
  }

 private:
  struct Sample {
    TimePoint time;
    double dirty_bytes = 0;
  };

  // It spans several partner reports and checkpoints.
  static constexpr Duration period = 500ms;
  static constexpr double target_growth_fraction = 0.1;

  uint64_t min_rate_;
  uint64_t max_rate_;
  uint64_t rate_;
  std::optional<Sample> period_start_;
};

}  // namespace dyad::scenario
