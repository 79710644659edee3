#include "common/boot/watchdog.h"

namespace dyad::supervisor {
namespace {

Status check_timeout(Duration elapsed, Duration timeout, std::string_view description) {
  if (elapsed < timeout) {
    return {};
  }
  return make_error(StatusCode::kDeadlineExceeded, "{} in {:.0f} ms", description,
                    to_milliseconds(timeout));
}

}  // namespace

Watchdog::Watchdog(const WatchdogOptions& options, bool new_image)
    : options_(options), new_image_(new_image) {}

void Watchdog::record_progress(Progress progress) {
  is_booting_ = progress == Progress::opening_cache;
  configured_ = configured_ || progress != Progress::starting;
  silent_time_ = {};
}

Status Watchdog::record_tick() {
  uptime_ += options_.tick_interval;
  silent_time_ += options_.tick_interval;
  if (is_stopping_) {
    return check_timeout(silent_time_, options_.stop_timeout, "hung during its stop: no progress");
  }
  if (is_booting_) {
    return check_timeout(silent_time_,
                         new_image_ ? options_.trial_boot_timeout : options_.boot_timeout,
                         "hung during boot: no progress");
  }
  if (new_image_ && !configured_) {
    RETURN_IF_ERROR(
        check_timeout(uptime_, options_.trial_configure_timeout, "did not load the configuration"));
  }
  return check_timeout(silent_time_, options_.hang_timeout, "hung: no progress");
}

}  // namespace dyad::supervisor
