#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace dyad::sim {

// SplitMix64 with integer-only distributions. The standard library's distributions differ between
// implementations, and a seed must give the same run on every machine.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) { state_ = draw_bits(); }

  uint64_t draw_bits() {
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  size_t draw_index(size_t count) { return draw_bits() % count; }

  // Both bounds are inclusive.
  uint32_t draw_between(uint32_t min, uint32_t max) {
    return min + static_cast<uint32_t>(draw_index(size_t{max} - min + 1));
  }

  bool draw_percent(uint32_t percent) { return draw_index(100) < percent; }

  // Each power of two between `min` and `max` is about equally likely. `min` must be positive.
  Duration draw_duration(Duration min, Duration max) {
    const auto octave_count = static_cast<size_t>(std::bit_width(static_cast<uint64_t>(max / min)));
    const Duration low = min * (int64_t{1} << draw_index(octave_count));
    const Duration width = std::min(low, max - low);
    return low + Duration(draw_index(static_cast<size_t>(width.count()) + 1));
  }

  template <typename T>
  T choose_value(std::initializer_list<T> values) {
    return choose_element(values);
  }

  template <typename Range>
  auto& choose_element(Range& range) {
    return *std::next(std::begin(range), static_cast<ptrdiff_t>(draw_index(std::size(range))));
  }

  template <typename Range>
  void shuffle_elements(Range& range) {
    for (size_t count = std::size(range); count > 1; --count) {
      std::swap(range[count - 1], range[draw_index(count)]);
    }
  }

  void fill_bytes(MutableBytes output) {
    for (std::byte& byte : output) {
      byte = static_cast<std::byte>(draw_bits());
    }
  }

 private:
  uint64_t state_;
};

}  // namespace dyad::sim
