#pragma once

#include <algorithm>
#include <bit>
#include <cmath>

#include "common/base/fast_random.h"

namespace dyad::load {

// Draws ranks from 0, with a probability proportional to (rank + 1)^-theta, in constant time and
// memory, by rejection-inversion (Hörmann and Derflinger). `theta` is not 1.
class ZipfDistribution {
 public:
  ZipfDistribution(uint64_t count, double theta)
      : count_(static_cast<double>(count)),
        theta_(theta),
        min_area_(integrate_density(1.5) - 1),
        max_area_(integrate_density(count_ + 0.5)) {}

  uint64_t draw_rank(FastRandom& random) const {
    for (;;) {
      const double area = std::lerp(min_area_, max_area_, random.draw_fraction());
      const double value =
          std::clamp(std::round(std::pow(area * (1 - theta_), 1 / (1 - theta_))), 1.0, count_);
      if (area >= integrate_density(value + 0.5) - std::pow(value, -theta_)) {
        return static_cast<uint64_t>(value) - 1;
      }
    }
  }

 private:
  double integrate_density(double value) const {
    return std::pow(value, 1 - theta_) / (1 - theta_);
  }

  double count_;
  double theta_;
  double min_area_;
  double max_area_;
};

// Maps [0, count) onto itself, in an order that `key` selects.
inline uint64_t permute_index(uint64_t index, uint64_t count, uint64_t key) {
  const uint64_t mask = std::bit_ceil(count) - 1;
  do {
    for (uint64_t round = 0; round < 3; ++round) {
      const uint64_t round_key = mix_bits(key + round);
      index = (index * (round_key | 1) + (round_key >> 20)) & mask;
      index ^= index >> (std::bit_width(mask) / 2 + 1);
    }
  } while (index >= count);
  return index;
}

}  // namespace dyad::load
