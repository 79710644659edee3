#pragma once

#include "common/io/event_loop.h"

namespace dyad {

// Runs `loop` on this thread until `predicate` holds. Fails with kDeadlineExceeded after `timeout`.
inline Status run_until(EventLoop& loop, Callback<bool()> predicate, Duration timeout = 30s) {
  const TimePoint deadline = loop.get_time() + timeout;
  const auto poll_timer = loop.create_timer([&loop] { loop.stop(); });
  while (!predicate()) {
    if (loop.get_time() > deadline) {
      return make_error(StatusCode::kDeadlineExceeded, "the predicate is still false after {} ms",
                        to_milliseconds(timeout));
    }
    poll_timer->start(500us);
    loop.run();
  }
  return {};
}

}  // namespace dyad
