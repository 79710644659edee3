#pragma once

#include <atomic>

#include "common/base/time.h"
#include "common/protocol/enclosure_protocol.h"

namespace dyad::enclosure {

// Divides the write rate cap among the connections of all reactors, without a lock.
//
// A virtual clock holds the time at which all bytes reserved so far have been transferred at the
// capped rate. Every reservation advances the total clock. A background one starts at that clock,
// so it gets what the foreground leaves. A foreground one starts at a clock that only foreground
// bytes advance: at 80% of the rate while a background reservation waits, else at the full rate.
// Each connection reserves at most one quantum at a time, which gives busy ones equal shares.
class WriteRateLimiter {
 public:
  // Unused bandwidth accumulates for this long, which also absorbs late timers.
  static constexpr Duration max_burst = 5ms;

  struct Grant {
    uint64_t byte_count = 0;
    TimePoint start_time;
  };

  // 0 removes the cap.
  void set_rate(uint64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  bool is_enabled() const { return bytes_per_second_ != 0; }

  // Cancels all reservations.
  void reset_clocks();

  // Reserves bandwidth for at most `requested_bytes`. `kind` is foreground or background.
  Grant reserve_bandwidth(ConnectionKind kind, uint64_t requested_bytes, TimePoint now);

 private:
  std::atomic<uint64_t> bytes_per_second_ = 0;
  alignas(64) std::atomic<TimePoint> total_clock_ = TimePoint::min();
  std::atomic<TimePoint> foreground_clock_ = TimePoint::min();
  std::atomic<TimePoint> background_wait_end_ = TimePoint::min();
};

}  // namespace dyad::enclosure
