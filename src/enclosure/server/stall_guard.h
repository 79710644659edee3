#pragma once

#include <algorithm>
#include <array>

#include "common/base/limits.h"
#include "common/base/time.h"

namespace dyad::enclosure {

// Keeps the commands that wait for a few hung drives from filling one connection's buffers, which
// would pause its input for all drives. If more drives stall, the cause is common to them, and
// their commands wait.
class StallGuard {
 public:
  static constexpr Duration stall_duration = 1s;
  static constexpr uint64_t max_stalled_bytes = mib;
  static constexpr uint32_t max_stalled_drive_count =
      drive_count / 2 - 1;  // Two of five devices have ten.

  void record_start(uint32_t drive_index, uint64_t transfer_bytes, TimePoint now) {
    Drive& drive = drives_[drive_index];
    if (drive.pending_bytes == 0) {
      drive.progress_time = now;
    }
    drive.pending_bytes += transfer_bytes;
  }

  void record_end(uint32_t drive_index, uint64_t transfer_bytes, TimePoint now) {
    drives_[drive_index].pending_bytes -= transfer_bytes;
    drives_[drive_index].progress_time = now;
  }

  bool should_reject_command(uint32_t drive_index, TimePoint now) const {
    const auto is_stalled = [now](const Drive& drive) {
      return drive.pending_bytes > 0 && now - drive.progress_time >= stall_duration;
    };
    return drives_[drive_index].pending_bytes >= max_stalled_bytes &&
           is_stalled(drives_[drive_index]) &&
           std::ranges::count_if(drives_, is_stalled) <= max_stalled_drive_count;
  }

 private:
  struct Drive {
    uint64_t pending_bytes = 0;
    TimePoint progress_time;
  };

  std::array<Drive, drive_count> drives_;
};

}  // namespace dyad::enclosure
