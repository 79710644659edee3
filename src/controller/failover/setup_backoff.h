#pragma once

#include "common/io/reactor.h"

namespace dyad {

// Paces the transactions that no takeover needs: the creation and release of the journal pool, and
// the first reservations of a new array. The enclosure holds a transaction while it zeroes the new
// extents, and then refuses it, for as long as a drive fails.
//
// The first attempt precedes all other steps, so that new journals start in the pool. A retry
// follows them, and is abandoned if it is not answered promptly. Every grant of regions is handled
// like such a retry.
class SetupBackoff {
 public:
  SetupBackoff(Reactor& reactor, Callback<void()> abandon_transaction)
      : reactor_(reactor), timeout_timer_(reactor.create_timer(std::move(abandon_transaction))) {}

  bool has_failed() const { return retry_time_.has_value(); }
  bool is_retry_due() const { return retry_time_ && reactor_.get_time() >= *retry_time_; }

  void start_timeout() { timeout_timer_->start(retry_timeout); }
  void end_attempt(const Status& status) {
    timeout_timer_->cancel();
    if (status.ok()) {
      clear_failure();
    } else if (!absl::IsAborted(status)) {
      retry_time_ = reactor_.get_time() + retry_delay;
    }
  }
  void clear_failure() { retry_time_.reset(); }

 private:
  static constexpr Duration retry_delay = 1s;
  static constexpr Duration retry_timeout = 100ms;

  Reactor& reactor_;
  std::unique_ptr<Timer> timeout_timer_;
  std::optional<TimePoint> retry_time_;
};

}  // namespace dyad
