#include "controller/datapath/admission/bulk_window.h"

namespace dyad {

void BulkWindow::record_latency(uint64_t byte_count, Duration latency) {
  latency = std::max<Duration>(latency, 1us);
  min_latency_ = std::min(min_latency_, latency);
  // The estimate falls at once and rises slowly, so that one stall does not slow later requests.
  latency_ = std::min(latency, latency_ + latency_ / 2);

  // One window of requests changes the size by at most a half.
  const Duration target = std::max(target_latency_, 2 * min_latency_);
  const double error = std::max(1 - Seconds(latency) / target, -1.0);
  const double change_bytes = error * static_cast<double>(std::min(byte_count, size_bytes_)) / 2;
  size_bytes_ = std::clamp(static_cast<uint64_t>(static_cast<double>(size_bytes_) + change_bytes),
                           min_size_bytes, max_size_bytes);
}

void BulkWindow::restart() {
  const uint64_t in_flight_bytes = in_flight_bytes_;
  *this = BulkWindow(target_latency_);
  in_flight_bytes_ = in_flight_bytes;
}

}  // namespace dyad
