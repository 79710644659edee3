#pragma once

#include <chrono>
#include <optional>

namespace dyad {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of one machine's monotonic clock. Readings of two machines are not comparable.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

// Returns whether `condition` has held for `duration`. `start_time` keeps the state between calls.
inline bool has_held_for(bool condition, Duration duration, TimePoint now,
                         std::optional<TimePoint>& start_time) {
  start_time = condition ? std::optional(start_time.value_or(now)) : std::nullopt;
  return condition && now - *start_time >= duration;
}

}  // namespace dyad
