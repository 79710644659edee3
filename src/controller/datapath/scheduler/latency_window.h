// Limits the bytes in flight on a path that serves them in order, such as the mirror link or the
// drives. The queue then forms in the scheduler, where it has an order and no started request is
// lost to a host's timeout.
//
// The size converges on what the path completes in its base latency plus `queueing_time`.
//
// Invariants:
// - One window of completions at most doubles or halves the size. It grows only while it is used.
// - With follows_base_latency, the base is the lowest latency since a request last started at the
//   minimum size. So a delay that it did not cause, as of a busy core or a slow sync, cannot keep
//   it small.
#pragma once

#include <algorithm>

#include "common/base/check.h"
#include "common/base/time.h"

namespace dyad {

class LatencyWindow {
 public:
  struct Settings {
    Duration queueing_time{};
    uint64_t min_bytes = 0;
    uint64_t initial_bytes = 0;
    // Otherwise the window yields to every delay, and stays at its minimum while others keep the
    // path busy.
    bool follows_base_latency = false;
  };

  explicit LatencyWindow(const Settings& settings) : settings_(settings) { restart(); }

  uint64_t get_size_bytes() const { return size_bytes_; }
  uint64_t get_in_flight_bytes() const { return in_flight_bytes_; }
  Duration get_last_latency() const { return last_latency_; }
  // Returns how long requests are queued on the path, or 0 if none is in flight.
  Duration get_queueing_time() const {
    return in_flight_bytes_ > 0 ? last_latency_ - std::min(base_latency_, last_latency_)
                                : Duration();
  }

  // Returns the bytes in flight, with the request's own.
  uint64_t begin_request(uint64_t byte_count) { return in_flight_bytes_ += byte_count; }
  // Ends a request, and adapts the size to the time that it was in flight. `start_bytes` is the
  // result of its begin_request.
  void complete_request(uint64_t byte_count, uint64_t start_bytes, Duration latency);
  void cancel_request(uint64_t byte_count) {
    DCHECK_LE(byte_count, in_flight_bytes_);
    in_flight_bytes_ -= byte_count;
  }
  // `other` measures the same path. A window that is first used under load has not seen its base.
  void adopt_base_latency(const LatencyWindow& other) {
    base_latency_ = std::min(base_latency_, other.base_latency_);
  }
  // Forgets what it has measured. Its size is then the initial one, or `size_bytes` if that is
  // more.
  void restart(uint64_t size_bytes = 0);

 private:
  Settings settings_;
  Duration base_latency_{};
  Duration last_latency_{};
  uint64_t size_bytes_ = 0;
  uint64_t in_flight_bytes_ = 0;
  uint64_t stale_bytes_ = 0;  // In flight since the size was above its minimum.
};

}  // namespace dyad
