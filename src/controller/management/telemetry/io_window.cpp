#include "controller/management/telemetry/io_window.h"

namespace dyad::telemetry {

wire::IoWindow make_io_window(const IoCounters& start, const IoCounters& end, Duration duration) {
  IoCounters difference = end;
  difference.accumulate(start, -1);
  wire::IoWindow window;
  window.set_duration_us(to_microseconds(duration));
  window.set_read_count(difference.read.latency.count_samples());
  window.set_write_count(difference.write.latency.count_samples());
  window.set_read_bytes(difference.read.bytes.get_value());
  window.set_write_bytes(difference.write.bytes.get_value());
  window.set_retry_count(difference.retry_count.get_value());
  window.set_error_count(difference.error_count.get_value());

  LatencyHistogram latency = difference.read.latency;
  latency.accumulate(difference.write.latency, 1);
  for (const uint64_t sample_count : latency.get_bucket_counts()) {
    window.add_latency_bucket_counts(sample_count);
  }
  return window;
}

void IoSummary::add_window(const wire::IoWindow& window) {
  ++window_count;
  longest_pause_us = std::max(longest_pause_us, window.longest_pause_us());
  if (window.duration_us() == 0) {
    return;
  }
  const double seconds = static_cast<double>(window.duration_us()) / 1e6;
  window_seconds = std::max(window_seconds, seconds);
  reads_per_second += static_cast<double>(window.read_count()) / seconds;
  writes_per_second += static_cast<double>(window.write_count()) / seconds;
  read_bytes_per_second += static_cast<double>(window.read_bytes()) / seconds;
  write_bytes_per_second += static_cast<double>(window.write_bytes()) / seconds;
  retry_count += window.retry_count();
  error_count += window.error_count();
  const auto& counts = window.latency_bucket_counts();
  latency.add_bucket_counts({counts.data(), static_cast<size_t>(counts.size())});
}

}  // namespace dyad::telemetry
