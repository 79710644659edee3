#pragma once

#include <chrono>

namespace dyad {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of one machine's monotonic clock. Readings of two machines are not comparable.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace dyad
