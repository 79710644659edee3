#include "controller/control_plane/growth_estimator.h"

namespace dyad {
namespace {

constexpr Duration growth_sample_interval = 1min;
constexpr Duration max_growth_period = 24h;

}  // namespace

void GrowthEstimator::add_sample(TimePoint time, uint64_t stored_bytes) {
  if (!samples_.empty() && time - samples_.back().first < growth_sample_interval) {
    return;
  }
  samples_.emplace_back(time, stored_bytes);
  while (samples_.size() > 2 && time - samples_.front().first > max_growth_period) {
    samples_.pop_front();
  }
  if (samples_.size() < 2) {
    return;
  }
  const auto count = static_cast<double>(samples_.size());
  double time_sum = 0;
  double bytes_sum = 0;
  double square_sum = 0;
  double product_sum = 0;
  for (const auto& [sample_time, sample_bytes] : samples_) {
    // Differences from the last sample keep the sums precise.
    const double seconds = std::chrono::duration<double>(sample_time - time).count();
    const double bytes = static_cast<double>(sample_bytes) - static_cast<double>(stored_bytes);
    time_sum += seconds;
    bytes_sum += bytes;
    square_sum += seconds * seconds;
    product_sum += seconds * bytes;
  }
  growth_ = {.bytes_per_second = (count * product_sum - time_sum * bytes_sum) /
                                 (count * square_sum - time_sum * time_sum),
             .period = time - samples_.front().first};
}

}  // namespace dyad
