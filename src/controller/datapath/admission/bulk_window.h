#pragma once

#include "common/base/bytes.h"
#include "common/base/check.h"
#include "controller/datapath/admission/token_bucket.h"

namespace dyad {

// Limits the bulk bytes in flight on a FIFO connection, so that a small request finds little ahead
// of it. The window grows while bulk requests complete within the target latency, or within twice
// the lowest latency seen, and shrinks otherwise.
class BulkWindow {
 public:
  static constexpr uint64_t min_size_bytes = 128 * kib;
  static constexpr uint64_t max_size_bytes = 8 * mib;

  explicit BulkWindow(Duration target_latency) : target_latency_(target_latency) {}

  uint64_t get_size_bytes() const { return size_bytes_; }
  uint64_t get_in_flight_bytes() const { return in_flight_bytes_; }
  // Returns the rate at which one window is in flight on average.
  double get_bytes_per_second() const {
    return static_cast<double>(size_bytes_) / Seconds(latency_).count();
  }

  void begin_request(uint64_t byte_count) { in_flight_bytes_ += byte_count; }
  void end_request(uint64_t byte_count) {
    DCHECK_LE(byte_count, in_flight_bytes_);
    in_flight_bytes_ -= byte_count;
  }
  // Adapts the window to the time that a request of `byte_count` was in flight.
  void record_latency(uint64_t byte_count, Duration latency);
  // Returns to the smallest window, and forgets all latencies.
  void restart();

 private:
  Duration target_latency_;
  Duration latency_ = target_latency_;
  Duration min_latency_ = 1s;
  uint64_t size_bytes_ = min_size_bytes;
  uint64_t in_flight_bytes_ = 0;
};

}  // namespace dyad
