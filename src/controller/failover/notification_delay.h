#pragma once

#include "common/io/reactor.h"
#include "common/protocol/controller_report.pb.h"
#include "controller/failover/array_state.h"

namespace dyad {

// After a handover, lets the new owner serve the requests that have waited before every host reads
// its path states and changes paths. The old owner forwards requests meanwhile, so no host waits
// for the delay. The end of the session cancels it. So that only one controller reports a volume as
// optimized, an old owner does not delay for longer than the new owner.
class NotificationDelay {
 public:
  NotificationDelay(Reactor& reactor, Callback<void()> on_expiry)
      : timer_(reactor.create_timer(std::move(on_expiry))) {}

  // This controller has handed volumes over in the transaction that stored `generation`.
  void note_handover(uint64_t generation) {
    first_handover_generation_ = first_handover_generation_.value_or(generation);
  }

  // Call it before each notification, and notify if it returns true. `partner_report` may be null.
  bool may_notify_hosts(const ArrayState& state, SessionId session_id,
                        const wire::ControllerReport* partner_report) {
    if (std::exchange(session_id_, session_id) != session_id || session_id == 0 ||
        may_new_owner_have_notified(partner_report)) {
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
    first_handover_generation_.reset();
    return true;
  }

  // Returns true, once, when the new owner may be reporting a handed-over volume as optimized.
  bool take_overdue_handover(const wire::ControllerReport* partner_report) {
    if (!may_new_owner_have_notified(partner_report)) {
      return false;
    }
    first_handover_generation_.reset();
    timer_->cancel();
    has_begun_ = true;
    return true;
  }

 private:
  static constexpr Duration duration = 20ms;

  // Firmware that reports no assigned_generation notifies at once.
  bool may_new_owner_have_notified(const wire::ControllerReport* report) const {
    return first_handover_generation_ &&
           (report == nullptr || report->assigned_generation() == 0 ||
            report->applied_generation() >= *first_handover_generation_);
  }

  std::unique_ptr<Timer> timer_;
  SessionId session_id_ = 0;
  uint64_t holder_change_count_ = 0;                   // At the last notification.
  bool has_begun_ = false;                             // Further handovers do not extend the delay.
  std::optional<uint64_t> first_handover_generation_;  // Since the last notification.
};

}  // namespace dyad
