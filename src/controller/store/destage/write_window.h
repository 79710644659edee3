// How many pages a partition's destage keeps in flight. A checkpoint's map pages queue behind them
// several times, and the cache frees no frame meanwhile. So on slow drives the window shrinks until
// a batch takes about target_latency.
#pragma once

#include <algorithm>

#include "common/base/time.h"
#include "controller/store/stripe/summary_page.h"

namespace dyad {

class WriteWindow {
 public:
  // Of a shard, with the open ones. More would only lengthen the drives' queues.
  static constexpr size_t max_batch_count = 3;
  static constexpr Duration target_latency = 100ms;

  // A stripe has `row_page_count` pages in each row, without parity. `cache_page_count` is the
  // partition's share of the cache.
  WriteWindow(size_t max_batch_page_count, size_t row_page_count, uint64_t cache_page_count)
      : max_batch_page_count_(max_batch_page_count),
        row_page_count_(row_page_count),
        max_page_count_(std::max(
            std::min(max_batch_count * max_batch_page_count, cache_page_count / windows_per_cache),
            get_min_page_count())),
        page_count_(std::min(max_batch_page_count, max_page_count_)) {}

  // A smaller batch fills whole rows together with its summary.
  size_t get_batch_page_count() const {
    return page_count_ >= max_batch_page_count_
               ? max_batch_page_count_
               : count_fitting_pages(round_down(page_count_, row_page_count_));
  }
  bool has_room(size_t in_flight_page_count) const {
    return in_flight_page_count + get_batch_page_count() / 2 < page_count_;
  }

  // `in_flight_page_count` is from the batch's start, and includes it.
  void record_batch(size_t in_flight_page_count, Duration latency) {
    const size_t measured_count = in_flight_page_count * target_latency / std::max(latency, 1ns);
    // A short batch that took long shows a delay, and says little about the bandwidth.
    const size_t page_count = latency > target_latency
                                  ? std::clamp(measured_count, page_count_ / 2, page_count_)
                                  : std::clamp(measured_count, page_count_, page_count_ * 2);
    page_count_ = std::clamp(page_count, get_min_page_count(), max_page_count_);
  }

 private:
  // If the drives slow down, nothing is freed until the windows of all partitions have been
  // written.
  static constexpr size_t windows_per_cache = 24;
  // The summary takes one page of so many rows.
  static constexpr size_t min_row_count = 4;

  size_t get_min_page_count() const { return min_row_count * row_page_count_; }

  const size_t max_batch_page_count_;
  const size_t row_page_count_;
  const size_t max_page_count_;
  size_t page_count_;
};

}  // namespace dyad
