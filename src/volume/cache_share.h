#pragma once

#include <algorithm>

#include "base/time.h"

namespace dyad {

// Keeps the last frames of a nearly full cache for quiet volumes. From that point a volume with
// many records may only replace those that it has destaged, so a quiet one finds free frames at
// once.
class CacheShare {
 public:
  void reset() { max_record_count_ = 0; }

  // Call it only while the cache is nearly full.
  bool allows_write(size_t record_count, TimePoint now) {
    if (max_record_count_ == 0) {
      max_record_count_ = std::max(record_count, quiet_record_count);
    }
    if (record_count < max_record_count_ || record_count != blocked_record_count_) {
      blocked_record_count_ = record_count;
      release_time_ = now + max_block_duration;
    }
    return record_count < max_record_count_ || now >= release_time_;
  }

 private:
  static constexpr size_t quiet_record_count = 256;
  // On slow drives a volume's turn to destage can be seconds away.
  static constexpr Duration max_block_duration = 10ms;

  size_t max_record_count_ = 0;
  size_t blocked_record_count_ = 0;
  TimePoint release_time_;
};

}  // namespace dyad
