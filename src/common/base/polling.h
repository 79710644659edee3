// Blocking waits that SIGINT, SIGTERM, SIGHUP and SIGPIPE can cancel.
#pragma once

#include <absl/functional/function_ref.h>

#include "common/base/status.h"
#include "common/base/time.h"

namespace dyad {

inline TimePoint get_time() { return std::chrono::steady_clock::now(); }

// Makes those signals fail wait_until instead of ending the process, so that it can clean up.
void install_cancellation_handler();

// Calls `predicate` every `interval` until it returns true or an error. Fails with kCancelled, or
// with kDeadlineExceeded and a message that ends in "waiting for <description>".
Status wait_until(std::string_view description, Duration timeout,
                  absl::FunctionRef<StatusOr<bool>()> predicate, Duration interval = 2ms);

}  // namespace dyad
