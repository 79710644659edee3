#include "controller/datapath/scheduler/latency_window.h"

#include <algorithm>

#include "common/base/bytes.h"

namespace dyad {
namespace {

constexpr uint64_t max_window_bytes = 16 * mib;
// Bulk writes fill only half of a window, and must be able to grow it.
constexpr double max_growth_factor = 4;

}  // namespace

void LatencyWindow::complete_request(uint64_t byte_count, uint64_t start_bytes, Duration latency) {
  stale_bytes_ = size_bytes_ == settings_.min_bytes ? stale_bytes_ : in_flight_bytes_;
  const bool is_base = stale_bytes_ == 0 && settings_.follows_base_latency;
  base_latency_ = is_base ? latency : std::min(base_latency_, latency);
  last_latency_ = latency;
  cancel_request(byte_count);
  stale_bytes_ = std::min(subtract_saturating(stale_bytes_, byte_count), in_flight_bytes_);

  const Duration target_latency =
      base_latency_ + std::max(settings_.queueing_time,
                               settings_.follows_base_latency ? Duration() : base_latency_);
  const auto size = static_cast<double>(size_bytes_);
  // By Little's law, the path would have completed this much in the target latency.
  const double measured_size =
      static_cast<double>(start_bytes) *
      std::min(to_milliseconds(target_latency) / to_milliseconds(std::max(latency, 1ns)),
               max_growth_factor);
  if (latency > target_latency || measured_size > size) {
    const double weight = std::min(static_cast<double>(byte_count) / size, 1.0);
    size_bytes_ =
        std::clamp(static_cast<uint64_t>(
                       size + weight * (std::clamp(measured_size, size / 2, 2 * size) - size)),
                   settings_.min_bytes, max_window_bytes);
  }
}

void LatencyWindow::restart(uint64_t size_bytes) {
  base_latency_ = Duration::max();
  last_latency_ = {};
  size_bytes_ = std::clamp(size_bytes, settings_.initial_bytes, max_window_bytes);
}

}  // namespace dyad
