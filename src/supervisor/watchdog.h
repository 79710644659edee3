#pragma once

#include "base/status.h"
#include "base/time.h"

namespace dyad::supervisor {

// The controller finds its progress socket's descriptor number in this environment variable.
constexpr const char* progress_descriptor_variable = "DYAD_PROGRESS_FD";

// One byte on the progress socket. An unknown value counts as `configured`.
enum class Progress : char { starting = 's', configured = 'c' };

struct WatchdogOptions {
  Duration tick_interval = 100ms;
  Duration hang_timeout = 900ms;
  // Until the first progress report. A first boot allocates the cache file, which is slow.
  Duration boot_timeout = 120s;
  // The same for an image on trial, which finds the cache file in place.
  Duration trial_boot_timeout = 10s;
  // For an image on trial to load the array's configuration.
  Duration trial_configure_timeout = 60s;
};

// Detects the hang of one boot. It counts ticks and reads no clock, so time for which the
// supervisor was itself stopped does not count.
class Watchdog {
 public:
  Watchdog(const WatchdogOptions& options, bool on_trial);

  void record_progress(Progress progress);
  // Call it every tick_interval, without making up for missed ticks. An error means a hang.
  Status record_tick();

 private:
  WatchdogOptions options_;
  bool on_trial_;
  bool started_ = false;
  bool configured_ = false;
  Duration uptime_{};
  Duration silent_time_{};
};

}  // namespace dyad::supervisor
