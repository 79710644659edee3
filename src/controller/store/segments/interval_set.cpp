#include "controller/store/segments/interval_set.h"

#include "common/base/check.h"

namespace dyad {
namespace {

// Returns the first interval that ends after `value`.
template <typename Intervals>
auto find_first_interval(Intervals& intervals, uint32_t value) {
  const auto next = intervals.upper_bound(value);
  return next != intervals.begin() && std::prev(next)->second > value ? std::prev(next) : next;
}

}  // namespace

void IntervalSet::insert(uint32_t begin, uint32_t end) {
  if (begin >= end) {
    return;
  }
  auto interval = find_first_interval(intervals_, begin == 0 ? 0 : begin - 1);
  while (interval != intervals_.end() && interval->first <= end) {
    begin = std::min(begin, interval->first);
    end = std::max(end, interval->second);
    size_ -= interval->second - interval->first;
    interval = intervals_.erase(interval);
  }
  intervals_.emplace_hint(interval, begin, end);
  size_ += end - begin;
}

void IntervalSet::erase(uint32_t begin, uint32_t end) {
  auto interval = find_first_interval(intervals_, begin);
  while (begin < end && interval != intervals_.end() && interval->first < end) {
    const auto [old_begin, old_end] = *interval;
    size_ -= std::min(old_end, end) - std::max(old_begin, begin);
    if (old_begin < begin) {
      (interval++)->second = begin;
    } else {
      interval = intervals_.erase(interval);
    }
    if (old_end > end) {
      interval = intervals_.emplace_hint(interval, end, old_end);
    }
  }
}

void IntervalSet::move_values(uint32_t begin, uint32_t end, IntervalSet& destination) {
  for (auto interval = find_first_interval(intervals_, begin);
       interval != intervals_.end() && interval->first < end; ++interval) {
    destination.insert(std::max(interval->first, begin), std::min(interval->second, end));
  }
  erase(begin, end);
}

uint32_t IntervalSet::take_lowest() {
  CHECK(!empty());
  const uint32_t value = intervals_.begin()->first;
  erase(value);
  return value;
}

uint32_t IntervalSet::take_highest() {
  CHECK(!empty());
  const uint32_t value = intervals_.rbegin()->second - 1;
  erase(value);
  return value;
}

std::pair<uint32_t, uint32_t> IntervalSet::find_interval(uint32_t min_value) const {
  const auto interval = find_first_interval(intervals_, min_value);
  return interval != intervals_.end()
             ? std::pair(std::max(interval->first, min_value), interval->second)
             : std::pair(min_value, min_value);
}

uint64_t IntervalSet::count_values(uint32_t begin, uint32_t end) const {
  uint64_t value_count = 0;
  for (auto interval = find_first_interval(intervals_, begin);
       interval != intervals_.end() && interval->first < end; ++interval) {
    value_count += std::min(interval->second, end) - std::max(interval->first, begin);
  }
  return value_count;
}

}  // namespace dyad
