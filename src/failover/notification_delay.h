#pragma once

#include "failover/array_state.h"
#include "io/reactor.h"

namespace dyad {

// After a handover, lets the new owner serve the requests that have waited before every host reads
// its path states and changes paths. The old owner forwards requests meanwhile, so no host waits
// for the delay. The end of the session cancels it.
class NotificationDelay {
 public:
  NotificationDelay(Reactor& reactor, Callback<void()> on_expiry)
      : timer_(reactor.create_timer(std::move(on_expiry))) {}

  // Call it before each notification, and notify if it returns true.
  bool may_notify_hosts(const ArrayState& state, SessionId session_id) {
    if (std::exchange(session_id_, session_id) != session_id || session_id == 0) {
      timer_->cancel();
    } else if (state.holder_change_count > holder_change_count_ &&
               !std::exchange(has_begun_, true)) {
      timer_->start(duration);
    }
    if (timer_->is_pending()) {
      return false;
    }
    holder_change_count_ = state.holder_change_count;
    has_begun_ = false;
    return true;
  }

 private:
  static constexpr Duration duration = 20ms;

  std::unique_ptr<Timer> timer_;
  SessionId session_id_ = 0;
  uint64_t holder_change_count_ = 0;  // At the last notification.
  bool has_begun_ = false;            // Further handovers do not extend the delay.
};

}  // namespace dyad
