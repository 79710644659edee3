#include "common/base/polling.h"

#include <atomic>
#include <csignal>
#include <thread>

namespace dyad {
namespace {

std::atomic<int> received_signal = 0;

}  // namespace

void install_cancellation_handler() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    if (std::signal(signal_number, [](int received) { received_signal = received; }) == SIG_IGN) {
      std::signal(signal_number, SIG_IGN);  // As under nohup.
    }
  }
}

Status wait_until(std::string_view description, Duration timeout,
                  absl::FunctionRef<StatusOr<bool>()> predicate, Duration interval) {
  const TimePoint deadline = get_time() + timeout;
  while (received_signal == 0) {
    ASSIGN_OR_RETURN(const bool is_done, predicate());
    if (is_done) {
      return {};
    }
    if (get_time() >= deadline) {
      return make_error(StatusCode::kDeadlineExceeded, "timeout after {:.3g} s waiting for {}",
                        to_milliseconds(timeout) / 1000, description);
    }
    std::this_thread::sleep_for(interval);
  }
  return make_error(StatusCode::kCancelled, "cancelled by signal {}", received_signal.load());
}

}  // namespace dyad
