#pragma once

#include <algorithm>

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace dyad {

// Keeps the last frames of a nearly full cache for quiet volumes. From that point a volume with
// many records may only replace those that it has destaged, so a quiet one finds free frames at
// once.
class CacheShare {
 public:
  void reset() { max_record_count_ = 0; }

  // Call it only while the cache is nearly full. A burst or a solo period can use up the reserve.
  // While `is_reserve_low`, the volume gives up an eighth of what it destages, which restores it.
  bool allows_write(size_t record_count, bool is_reserve_low, TimePoint now) {
    if (max_record_count_ == 0) {
      max_record_count_ = std::max(record_count, quiet_record_count);
    } else if (is_reserve_low) {
      const size_t freed_count = subtract_saturating(last_record_count_, record_count);
      max_record_count_ -= std::min(freed_count / 8, max_record_count_ - quiet_record_count);
    }
    if (record_count < max_record_count_ || record_count != last_record_count_) {
      last_record_count_ = record_count;
      release_time_ = now + max_block_duration;
    }
    return record_count < max_record_count_ || now >= release_time_;
  }

 private:
  static constexpr size_t quiet_record_count = 256;
  // On slow drives a volume's turn to destage can be seconds away.
  static constexpr Duration max_block_duration = 10ms;

  size_t max_record_count_ = 0;
  size_t last_record_count_ = 0;
  TimePoint release_time_;
};

}  // namespace dyad
