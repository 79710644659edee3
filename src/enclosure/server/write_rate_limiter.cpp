#include "enclosure/server/write_rate_limiter.h"

#include <algorithm>

namespace dyad::enclosure {
namespace {

constexpr uint64_t quanta_per_second = 2000;
constexpr uint64_t min_quantum_bytes = 4 * kib;
constexpr uint64_t max_quantum_bytes = 128 * kib;
// The time that a busy background connection may take to make its next reservation.
constexpr Duration background_grace_period = 2ms;

// Returns the start of the reserved interval.
TimePoint advance_clock(std::atomic<TimePoint>& clock, Duration cost, TimePoint now) {
  TimePoint previous = clock.load();
  TimePoint start_time;
  do {
    start_time = std::max(previous, now - WriteRateLimiter::max_burst);
  } while (!clock.compare_exchange_weak(previous, start_time + cost));
  return start_time;
}

}  // namespace

void WriteRateLimiter::reset_clocks() {
  total_clock_ = TimePoint::min();
  foreground_clock_ = TimePoint::min();
  background_wait_end_ = TimePoint::min();
}

WriteRateLimiter::Grant WriteRateLimiter::reserve_bandwidth(ConnectionKind kind,
                                                            uint64_t requested_bytes,
                                                            TimePoint now) {
  const uint64_t rate = bytes_per_second_;
  if (rate == 0) {
    return {requested_bytes, now};
  }
  const uint64_t byte_count = std::min(
      requested_bytes, std::clamp(rate / quanta_per_second, min_quantum_bytes, max_quantum_bytes));
  const Duration cost(static_cast<int64_t>(byte_count * std::nano::den / rate));
  const TimePoint start_time = advance_clock(total_clock_, cost, now);
  if (kind == ConnectionKind::foreground) {
    const bool is_background_waiting = now < background_wait_end_.load();
    return {byte_count,
            advance_clock(foreground_clock_, is_background_waiting ? cost * 5 / 4 : cost, now)};
  }
  if (start_time > now) {
    background_wait_end_ = start_time + background_grace_period;
  }
  return {byte_count, start_time};
}

}  // namespace dyad::enclosure
