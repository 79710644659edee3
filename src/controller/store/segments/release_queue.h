// Units and IDs that have left the table, until nothing can refer to them (S7).
#pragma once

#include <deque>

#include "controller/store/format/segment.h"

namespace dyad {

class ReleaseQueue {
 public:
  struct Release {
    // Its ID is 0 if only its one unit is released.
    SegmentLayout layout;
    uint64_t capture_number = 0;  // Of the first root that does not refer to it.
    uint64_t pin_period = 0;      // The last one in which a pin can have seen it.
  };

  void push_release(const SegmentLayout& layout, uint64_t capture_number) {
    releases_.push_back({layout, capture_number, get_pin_period()});
    pin_counts_.push_back(0);
    remove_ended_periods();
  }
  bool empty() const { return releases_.empty(); }
  const Release& get_oldest() const { return releases_.front(); }
  const Release& get_newest() const { return releases_.back(); }
  bool is_oldest_pinned() const { return get_oldest().pin_period >= first_pin_period_; }
  void pop_oldest() { releases_.pop_front(); }

  uint64_t begin_pin() {
    ++pin_counts_.back();
    return get_pin_period();
  }
  // Returns whether a release is no longer pinned.
  bool end_pin(uint64_t pin_period) {
    return --pin_counts_[pin_period - first_pin_period_] == 0 && remove_ended_periods();
  }

 private:
  uint64_t get_pin_period() const { return first_pin_period_ + pin_counts_.size() - 1; }
  bool remove_ended_periods() {
    const uint64_t old_period = first_pin_period_;
    for (; pin_counts_.size() > 1 && pin_counts_.front() == 0; ++first_pin_period_) {
      pin_counts_.pop_front();
    }
    return first_pin_period_ != old_period;
  }

  std::deque<Release> releases_;
  std::deque<uint32_t> pin_counts_{0};  // By period. Each release ends one.
  uint64_t first_pin_period_ = 0;
};

}  // namespace dyad
