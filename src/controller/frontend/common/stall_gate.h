#pragma once

#include <vector>

#include "common/io/reactor.h"

namespace dyad {

// Delays new connections just after the process wakes from a stall. Its partner has probably fenced
// it, so it is about to exit, and Linux waits 60 s on a path that closes in the middle of a login.
class StallGate {
 public:
  static constexpr Duration tick_interval = 250ms;
  static constexpr Duration min_stall_duration = 1s;
  static constexpr Duration closed_duration = 500ms;

  explicit StallGate(Reactor& reactor);

  void run_when_open(Callback<void()> callback);

 private:
  bool update_and_check_open();
  void handle_tick();

  Reactor& reactor_;
  TimePoint last_run_time_;
  TimePoint open_time_ = TimePoint::min();
  std::vector<Callback<void()>> delayed_callbacks_;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace dyad
