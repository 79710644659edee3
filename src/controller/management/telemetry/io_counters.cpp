#include "controller/management/telemetry/io_counters.h"

namespace dyad::telemetry {
namespace {

void accumulate_counter(Counter& sum, const Counter& other, int sign) {
  sum += other.get_value() * static_cast<uint64_t>(sign);  // Modulo 2^64.
}

void accumulate_operation(OperationCounters& sum, const OperationCounters& other, int sign) {
  accumulate_counter(sum.bytes, other.bytes, sign);
  accumulate_counter(sum.latency_sum_ns, other.latency_sum_ns, sign);
  sum.latency.accumulate(other.latency, sign);
}

}  // namespace

void LatencyHistogram::add_bucket_counts(std::span<const uint64_t> counts) {
  for (size_t index = 0; index < std::min(counts.size(), bucket_count); ++index) {
    buckets_[index] += counts[index];
  }
}

std::vector<uint64_t> LatencyHistogram::get_bucket_counts() const {
  std::vector<uint64_t> counts(bucket_count);
  std::ranges::transform(buckets_, counts.begin(), &Counter::get_value);
  while (!counts.empty() && counts.back() == 0) {
    counts.pop_back();
  }
  return counts;
}

uint64_t LatencyHistogram::count_samples(size_t end_index) const {
  uint64_t sample_count = 0;
  for (const Counter& bucket : std::span(buckets_).first(end_index)) {
    sample_count += bucket.get_value();
  }
  return sample_count;
}

std::optional<double> LatencyHistogram::estimate_quantile_ms(double quantile) const {
  double rank = quantile * static_cast<double>(count_samples());
  for (size_t index = 0; index < bucket_count; ++index) {
    const auto sample_count = static_cast<double>(buckets_[index].get_value());
    if (sample_count > 0 && rank <= sample_count) {
      const auto lower_us = static_cast<double>(get_lower_bound_us(index));
      const auto upper_us = static_cast<double>(get_lower_bound_us(index + 1));
      return (lower_us + (upper_us - lower_us) * rank / sample_count) / 1000;
    }
    rank -= sample_count;
  }
  return std::nullopt;
}

void LatencyHistogram::accumulate(const LatencyHistogram& other, int sign) {
  for (size_t index = 0; index < bucket_count; ++index) {
    accumulate_counter(buckets_[index], other.buckets_[index], sign);
  }
}

void IoCounters::accumulate(const IoCounters& other, int sign) {
  accumulate_operation(read, other.read, sign);
  accumulate_operation(write, other.write, sign);
  accumulate_counter(retry_count, other.retry_count, sign);
  accumulate_counter(error_count, other.error_count, sign);
}

}  // namespace dyad::telemetry
