#include "lab/history/statistics.h"

#include <bit>
#include <cmath>
#include <map>

namespace dyad::history {
namespace {

// Each power of two is divided into this many buckets.
constexpr uint64_t sub_bucket_count = 64;

size_t get_bucket_index(uint64_t wait_ns) {
  const uint64_t shift = std::bit_width(wait_ns / (2 * sub_bucket_count));
  return shift * sub_bucket_count + (wait_ns >> shift);
}

Duration get_bucket_limit(size_t index) {
  const uint64_t shift = std::max<uint64_t>(index / sub_bucket_count, 1) - 1;
  return Duration(((index - shift * sub_bucket_count + 1) << shift) - 1);
}

// The time from one window's beginning to the next.
struct Segment {
  TimePoint begin;
  std::vector<WindowStatistics*> windows;  // Those that are open at `begin`.
};

std::vector<Segment> build_segments(std::vector<WindowStatistics>& results) {
  std::map<TimePoint, std::vector<WindowStatistics*>> by_begin{{TimePoint::min(), {}}};
  for (WindowStatistics& result : results) {
    by_begin[result.window.begin].push_back(&result);
  }
  std::vector<Segment> segments;
  std::vector<WindowStatistics*> open_windows;
  for (const auto& [begin, windows] : by_begin) {
    std::erase_if(open_windows,
                  [&](const WindowStatistics* open) { return open->window.end <= begin; });
    open_windows.insert(open_windows.end(), windows.begin(), windows.end());
    segments.push_back({.begin = begin, .windows = open_windows});
  }
  return segments;
}

void add_operation(const std::vector<Segment>& segments, const Operation& operation) {
  const auto first =
      std::ranges::upper_bound(segments, operation.scheduled_time, {}, &Segment::begin) - 1;
  for (auto segment = first;
       segment != segments.end() && segment->begin <= operation.completion_time; ++segment) {
    for (WindowStatistics* result : segment->windows) {
      if ((segment == first || result->window.begin == segment->begin) &&
          operation.scheduled_time < result->window.end) {
        result->waits.add_wait(operation.completion_time - operation.scheduled_time);
        result->completed_count += operation.completion_time < result->window.end ? 1 : 0;
      }
    }
  }
}

}  // namespace

void WaitHistogram::add_wait(Duration wait) {
  const size_t index = get_bucket_index(std::max(wait, Duration()).count());
  if (index >= buckets_.size()) {
    buckets_.resize(index + 1);
  }
  ++buckets_[index];
  ++count_;
  maximum_ = std::max(maximum_, wait);
}

Duration WaitHistogram::get_percentile(double percentile) const {
  const auto rank = static_cast<uint64_t>(
      std::max(1.0, std::ceil(percentile * static_cast<double>(count_) / 100)));
  uint64_t seen_count = 0;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    seen_count += buckets_[index];
    if (seen_count >= rank) {
      return std::min(maximum_, get_bucket_limit(index));
    }
  }
  return maximum_;
}

double WindowStatistics::get_operations_per_second() const {
  const double seconds = std::chrono::duration<double>(window.end - window.begin).count();
  return seconds > 0 ? static_cast<double>(completed_count) / seconds : 0;
}

StatusOr<std::vector<WindowStatistics>> compute_window_statistics(
    HistorySources sources, std::span<const TimeWindow> windows) {
  std::vector<WindowStatistics> results;
  for (const TimeWindow& window : windows) {
    results.push_back({.window = window});
  }
  const std::vector<Segment> segments = build_segments(results);
  for (const HistorySource* source : sources) {
    RETURN_IF_ERROR(source->read_operations(
        [&](const Operation& operation) { add_operation(segments, operation); }));
  }
  return results;
}

std::vector<TimeWindow> split_window(TimeWindow window, Duration interval) {
  std::vector<TimeWindow> windows;
  for (TimePoint begin = window.begin; begin < window.end; begin += interval) {
    windows.push_back({.begin = begin, .end = std::min(begin + interval, window.end)});
  }
  return windows;
}

}  // namespace dyad::history
