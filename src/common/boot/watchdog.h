#pragma once

#include "common/base/status.h"
#include "common/base/timeouts.h"

namespace dyad::supervisor {

// One byte on the progress socket. An unknown value counts as `configured`.
enum class Progress : char { starting = 's', opening_cache = 'o', configured = 'c' };

struct WatchdogOptions {
  Duration tick_interval = 100ms;
  Duration hang_timeout = default_hang_timeout;
  // Until the first progress report, and while the cache is being opened: page faults of its
  // allocation can block every thread.
  Duration boot_timeout = 20s;
  // The same for a new image (BootPolicy::is_new_image), which finds the cache file in place.
  Duration trial_boot_timeout = 10s;
  // For a new image to load the array's configuration.
  Duration trial_configure_timeout = 60s;
  // After SIGTERM. The controller reports no progress while it frees a large cache's index.
  Duration stop_timeout = 20s;
};

// Detects the hang of one boot. It counts ticks and reads no clock, so time for which the
// supervisor was itself stopped does not count.
class Watchdog {
 public:
  Watchdog(const WatchdogOptions& options, bool new_image);

  void record_progress(Progress progress);
  void record_stop_request() { is_stopping_ = true; }
  bool is_stopping() const { return is_stopping_; }
  // Call it every tick_interval, without making up for missed ticks. An error means a hang.
  Status record_tick();

 private:
  WatchdogOptions options_;
  bool new_image_;
  bool is_booting_ = true;
  bool configured_ = false;
  bool is_stopping_ = false;
  Duration uptime_{};
  Duration silent_time_{};
};

}  // namespace dyad::supervisor
