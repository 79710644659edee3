#include "controller/frontend/common/stall_gate.h"

#include <utility>

namespace dyad {

StallGate::StallGate(Reactor& reactor)
    : reactor_(reactor),
      last_run_time_(reactor.get_time()),
      tick_timer_(reactor.create_timer([this] { handle_tick(); })) {
  tick_timer_->start(tick_interval);
}

void StallGate::run_when_open(Callback<void()> callback) {
  if (update_and_check_open()) {
    callback();
  } else {
    delayed_callbacks_.push_back(std::move(callback));
  }
}

bool StallGate::update_and_check_open() {
  const TimePoint now = reactor_.get_time();
  if (now - std::exchange(last_run_time_, now) >= min_stall_duration) {
    open_time_ = now + closed_duration;
  }
  return now >= open_time_;
}

void StallGate::handle_tick() {
  tick_timer_->start(tick_interval);
  if (update_and_check_open()) {
    for (Callback<void()>& callback : std::exchange(delayed_callbacks_, {})) {
      callback();
    }
  }
}

}  // namespace dyad
