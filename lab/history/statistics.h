#pragma once

#include <vector>

#include "lab/history/history.h"

namespace dyad::history {

// Percentiles are rounded up, by less than 1.6%. The maximum is exact.
class WaitHistogram {
 public:
  void add_wait(Duration wait);

  uint64_t get_count() const { return count_; }
  Duration get_maximum() const { return maximum_; }
  // `percentile` is 0 to 100. Returns 0 if the histogram is empty.
  Duration get_percentile(double percentile) const;

 private:
  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  Duration maximum_{};
};

// [begin, end) on the histories' clock, which for dyad-host is std::chrono::steady_clock.
struct TimeWindow {
  TimePoint begin;
  TimePoint end;
};

struct WindowStatistics {
  TimeWindow window;
  uint64_t completed_count = 0;  // Operations that completed in the window.
  WaitHistogram waits;           // The whole waits of all operations that overlap the window.

  double get_operations_per_second() const;
};

// Streams the histories once, and returns an element for each of `windows`, which may overlap.
StatusOr<std::vector<WindowStatistics>> compute_window_statistics(
    HistorySources sources, std::span<const TimeWindow> windows);

// Divides `window` into the consecutive windows of a time series. `interval` is positive.
std::vector<TimeWindow> split_window(TimeWindow window, Duration interval);

}  // namespace dyad::history
