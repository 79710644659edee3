#include "enclosure/server/hung_drive_detector.h"

#include <numeric>

namespace dyad::enclosure {
namespace {

// A drive counts as slow for this long after it has ended an overdue write.
constexpr Duration slow_drive_retention = 60s;

}  // namespace

uint32_t HungDriveDetector::count_timed_out_writes() const {
  return std::reduce(timeout_counts_.begin(), timeout_counts_.end());
}

bool HungDriveDetector::record_tick(Write& write, TimePoint now) {
  const bool is_overdue = ++write.tick_count >= overdue_tick_count;
  const bool is_outlier =
      is_overdue && has_timely_write_ && !is_other_drive_slow(write.drive_index, now);
  if (write.has_timed_out || !(is_outlier || is_drive_hung(write.drive_index))) {
    return false;
  }
  write.has_timed_out = true;
  if (++timeout_counts_[write.drive_index] == 1) {
    has_timely_write_ = false;
  }
  return true;
}

void HungDriveDetector::record_end(const Write& write, TimePoint now) {
  timeout_counts_[write.drive_index] -= write.has_timed_out ? 1 : 0;
  if (write.tick_count >= overdue_tick_count) {
    overdue_end_times_[write.drive_index] = now;
  } else if (!write.has_timed_out) {
    has_timely_write_ = true;
  }
}

bool HungDriveDetector::is_other_drive_slow(uint32_t drive_index, TimePoint now) const {
  for (uint32_t other_index = 0; other_index < drive_count; ++other_index) {
    const std::optional<TimePoint>& end_time = overdue_end_times_[other_index];
    if (other_index != drive_index && end_time && now - *end_time < slow_drive_retention) {
      return true;
    }
  }
  return false;
}

}  // namespace dyad::enclosure
