// Estimates how fast the stored data grows, by a least-squares line through a day of samples.
#pragma once

#include <deque>
#include <optional>

#include "common/base/time.h"

namespace dyad {

struct PoolGrowth {
  double bytes_per_second = 0;  // Negative while the data shrinks.
  Duration period{};            // That the samples cover.
};

class GrowthEstimator {
 public:
  // It keeps one sample a minute.
  void add_sample(TimePoint time, uint64_t stored_bytes);
  // Empty until it has two samples.
  const std::optional<PoolGrowth>& get_growth() const { return growth_; }

 private:
  std::deque<std::pair<TimePoint, uint64_t>> samples_;
  std::optional<PoolGrowth> growth_;
};

}  // namespace dyad
