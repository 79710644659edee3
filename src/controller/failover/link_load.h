#pragma once

#include <algorithm>

#include "common/base/bytes.h"
#include "common/base/time.h"
#include "controller/datapath/scheduler/token_bucket.h"

namespace dyad {

// Tells a link that is slow because of the load from one that has degraded. A takeover cures only
// the second: it would move the load to the other controller's link.
//
// A link is busy while it carries 50 MB/s, or a quarter of the most that it has ever carried. Below
// 4 MiB/s it is never busy.
class LinkLoad {
 public:
  void record_transfer(uint64_t byte_count, Duration elapsed) {
    const auto bytes = static_cast<double>(byte_count);
    bytes_per_second_ = (bytes_per_second_ * Seconds(peak_duration).count() + bytes) /
                        Seconds(peak_duration + elapsed).count();
    busy_bytes_per_second_ =
        std::clamp(bytes_per_second_ / 4, busy_bytes_per_second_, max_busy_bytes_per_second);
    transfer_time_ = std::min<Seconds>(std::max(transfer_time_ - Seconds(elapsed), Seconds()) +
                                           Seconds(bytes / busy_bytes_per_second_),
                                       std::max(max_transfer_time, elapsed));
    is_busy_ = transfer_time_ >= elapsed;
  }

  double get_bytes_per_second() const { return bytes_per_second_; }
  bool is_busy() const { return is_busy_; }
  // Returns whether less traffic could shorten a delay, even on a link that has degraded.
  bool has_traffic() const { return is_busy_ || bytes_per_second_ >= min_busy_bytes_per_second; }

 private:
  static constexpr double min_busy_bytes_per_second = 4 * mib;
  static constexpr double max_busy_bytes_per_second = 50e6;
  static constexpr Duration peak_duration = 1s;
  static constexpr Duration max_transfer_time = 200ms;

  double bytes_per_second_ = 0;
  double busy_bytes_per_second_ = min_busy_bytes_per_second;
  Seconds transfer_time_{};  // That the recent bytes need at busy_bytes_per_second_.
  bool is_busy_ = false;
};

}  // namespace dyad
