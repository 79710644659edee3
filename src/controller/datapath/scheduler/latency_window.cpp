#include "controller/datapath/scheduler/latency_window.h"

#include <algorithm>

#include "common/base/bytes.h"

namespace dyad {
namespace {

constexpr uint64_t max_window_bytes = 8 * mib;

}  // namespace

void LatencyWindow::complete_request(uint64_t byte_count, Duration latency) {
  peak_bytes_ = std::max(peak_bytes_, in_flight_bytes_);
  const bool is_base = size_bytes_ == settings_.min_bytes && settings_.follows_base_latency;
  base_latency_ = is_base ? latency : std::min(base_latency_, latency);

  const Duration queueing_time = std::max(
      settings_.queueing_time, settings_.follows_base_latency ? Duration() : base_latency_);
  const double error =
      std::max(1 - to_milliseconds(latency - base_latency_) / to_milliseconds(queueing_time), -0.5);
  if (error < 0 || 2 * peak_bytes_ >= size_bytes_) {
    const double change_bytes = error * static_cast<double>(std::min(byte_count, size_bytes_));
    size_bytes_ = std::clamp(static_cast<uint64_t>(static_cast<double>(size_bytes_) + change_bytes),
                             settings_.min_bytes, max_window_bytes);
  }
  cancel_request(byte_count);
  peak_bytes_ = in_flight_bytes_ == 0 ? 0 : peak_bytes_;
}

void LatencyWindow::restart(const Settings& settings) {
  settings_ = settings;
  base_latency_ = Duration::max();
  size_bytes_ = settings.initial_bytes;
}

}  // namespace dyad
