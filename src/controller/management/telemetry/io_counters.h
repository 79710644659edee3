// Counters that one reactor writes and any thread reads. An update is a plain load and store, with
// no locked instruction, and a reader never makes the writer wait.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <optional>
#include <span>
#include <vector>

#include "common/base/time.h"

namespace dyad::telemetry {

// A negative duration counts as 0.
constexpr uint64_t to_microseconds(Duration duration) {
  return static_cast<uint64_t>(std::max(duration, Duration()) / 1us);
}

class Counter {
 public:
  Counter() = default;
  Counter(const Counter& other) : value_(other.get_value()) {}
  Counter& operator=(const Counter&) = delete;

  uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }
  void operator+=(uint64_t amount) {
    value_.store(get_value() + amount, std::memory_order_relaxed);
  }

 private:
  std::atomic<uint64_t> value_ = 0;
};

// Has four buckets for each power of two from 4 us to 2^23 us, so a bucket's bounds differ by at
// most 25%. The last bucket has no upper bound. The layout is part of wire::IoWindow.
class LatencyHistogram {
 public:
  static constexpr size_t bucket_count = 89;

  static constexpr size_t get_bucket_index(uint64_t latency_us) {
    const auto shift = static_cast<size_t>(std::bit_width(latency_us >> 3));
    return std::min(4 * shift + (latency_us >> shift), bucket_count - 1);
  }
  static constexpr uint64_t get_lower_bound_us(size_t index) {
    return index < 4 ? index : (4 + index % 4) << (index / 4 - 1);
  }

  void add_sample(Duration latency) { buckets_[get_bucket_index(to_microseconds(latency))] += 1; }
  // Ignores the elements of `counts` beyond bucket_count.
  void add_bucket_counts(std::span<const uint64_t> counts);
  // Omits trailing zeros.
  std::vector<uint64_t> get_bucket_counts() const;

  // Counts the samples in the buckets below `end_index`.
  uint64_t count_samples(size_t end_index = bucket_count) const;
  // Interpolates within a bucket. Returns nullopt if there is no sample.
  std::optional<double> estimate_quantile_ms(double quantile) const;

  // Adds `other` if `sign` is 1, and subtracts it if `sign` is -1.
  void accumulate(const LatencyHistogram& other, int sign);

 private:
  std::array<Counter, bucket_count> buckets_;
};

struct OperationCounters {
  Counter bytes;
  Counter latency_sum_ns;
  LatencyHistogram latency;
};

// Totals since the boot, of the requests that arrived on this controller's ports.
struct IoCounters {
  OperationCounters read;
  OperationCounters write;  // Every operation that is not a read.
  Counter retry_count;      // Requests that the host was told to retry.
  Counter error_count;      // Media errors.

  // Adds `other` if `sign` is 1, and subtracts it if `sign` is -1.
  void accumulate(const IoCounters& other, int sign = 1);
};

}  // namespace dyad::telemetry
