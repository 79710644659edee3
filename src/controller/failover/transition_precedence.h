#pragma once

#include "common/base/status.h"
#include "common/io/reactor.h"
#include "common/protocol/controller_report.pb.h"

namespace dyad {

// A controller's own transitions precede its changes of the configuration, and this makes them
// precede its partner's too. Otherwise a stream of changes through the controller with the faster
// enclosure link would win every compare-and-swap against a handover or a grant of regions.
class TransitionPrecedence {
 public:
  // `on_expiry` runs when deferred changes may go on, although the partner still asks to go first.
  TransitionPrecedence(Reactor& reactor, Callback<void()> on_expiry)
      : timer_(reactor.create_timer(std::move(on_expiry))) {}

  // See needs_precedence in wire::ControllerReport.
  bool needs_precedence() const { return needs_precedence_; }
  // Returns whether the partner needs a new report.
  bool set_needs_precedence(bool needs_precedence) {
    return std::exchange(needs_precedence_, needs_precedence) != needs_precedence;
  }

  // `partner_report` is null without a session.
  bool must_defer_changes(const wire::ControllerReport* partner_report) {
    const bool is_requested = partner_report != nullptr && partner_report->needs_precedence();
    if (std::exchange(is_requested_, is_requested) != is_requested) {
      is_requested ? timer_->start(max_deferral) : timer_->cancel();
    }
    return timer_->is_pending();
  }

 private:
  static constexpr Duration max_deferral = 250ms;

  std::unique_ptr<Timer> timer_;
  bool needs_precedence_ = false;
  bool is_requested_ = false;
};

}  // namespace dyad
