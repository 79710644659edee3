#pragma once

#include "failover/array_state.h"
#include "io/reactor.h"

namespace dyad {

// Keeps three bursts of work apart after a handover: the requests that waited for it, the hosts'
// change of paths, and the next handover of an upgrade. The old owner forwards requests meanwhile,
// so no host waits for these delays. The end of the session cancels them.
class HandoverPacer {
 public:
  // `on_expiry` runs when a delay that refused a step has passed.
  HandoverPacer(Reactor& reactor, Callback<void()> on_expiry)
      : reactor_(reactor), timer_(reactor.create_timer(std::move(on_expiry))) {}

  void observe_state(const ArrayState& state, SessionId session_id) {
    const bool has_new_holder =
        std::exchange(holder_change_count_, state.holder_change_count) < state.holder_change_count;
    if (std::exchange(session_id_, session_id) != session_id || session_id == 0) {
      handover_time_ = TimePoint::min();
    } else if (has_new_holder && reactor_.get_time() >= handover_time_ + 2 * completion_delay) {
      handover_time_ = reactor_.get_time();  // A series of handovers does not extend the delays.
    }
  }

  bool may_notify_hosts() { return check_delay(notification_delay); }
  bool may_report_completion() { return check_delay(completion_delay); }

 private:
  static constexpr Duration notification_delay = 20ms;
  static constexpr Duration completion_delay = 50ms;

  bool check_delay(Duration delay) {
    const TimePoint now = reactor_.get_time();
    if (now < handover_time_ + delay) {
      timer_->start(handover_time_ + delay - now);
      return false;
    }
    return true;
  }

  Reactor& reactor_;
  std::unique_ptr<Timer> timer_;
  uint64_t holder_change_count_ = 0;
  SessionId session_id_ = 0;
  TimePoint handover_time_ = TimePoint::min();
};

}  // namespace dyad
