// Rates and latencies over an interval, from the counters at its two ends.
#pragma once

#include "common/protocol/telemetry.pb.h"
#include "controller/management/telemetry/io_counters.h"

namespace dyad::telemetry {

// Leaves longest_pause_us at 0, because counters do not determine it.
wire::IoWindow make_io_window(const IoCounters& start, const IoCounters& end, Duration duration);

// The sum of the controllers' windows, which may differ in duration.
struct IoSummary {
  void add_window(const wire::IoWindow& window);

  size_t window_count = 0;
  double window_seconds = 0;  // Of the longest window.
  double reads_per_second = 0;
  double writes_per_second = 0;
  double read_bytes_per_second = 0;
  double write_bytes_per_second = 0;
  uint64_t retry_count = 0;
  uint64_t error_count = 0;
  uint64_t longest_pause_us = 0;
  LatencyHistogram latency;
};

}  // namespace dyad::telemetry
