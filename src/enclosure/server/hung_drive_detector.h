#pragma once

#include <array>
#include <optional>

#include "common/base/limits.h"
#include "common/base/time.h"

namespace dyad::enclosure {

// Decides when one connection's writes to the journal pool give up on a drive, so that the journal
// moves to another one. That helps only if the other drives are faster, so slow drives time out at
// most once.
class HungDriveDetector {
 public:
  // A write's age is counted in ticks, so a pause of the whole process makes no write overdue.
  static constexpr Duration tick_interval = 250ms;
  static constexpr uint32_t overdue_tick_count = 4;

  struct Write {
    uint32_t drive_index = 0;
    uint32_t tick_count = 0;
    bool has_timed_out = false;
  };

  // Returns whether a write that has timed out on the drive has yet to end.
  bool is_drive_hung(uint32_t drive_index) const { return timeout_counts_[drive_index] > 0; }
  uint32_t count_timed_out_writes() const;
  // Returns true if `write` times out in this tick.
  bool record_tick(Write& write, TimePoint now);
  void record_end(const Write& write, TimePoint now);

 private:
  bool is_other_drive_slow(uint32_t drive_index, TimePoint now) const;

  std::array<uint32_t, drive_count> timeout_counts_{};
  // When each drive last ended an overdue write.
  std::array<std::optional<TimePoint>, drive_count> overdue_end_times_;
  bool has_timely_write_ = true;  // One has ended since the last timeout.
};

}  // namespace dyad::enclosure
