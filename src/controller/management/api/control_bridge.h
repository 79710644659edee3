#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>

#include "common/io/reactor.h"

namespace dyad::api {

// Lets the server's threads call code on the control reactor and wait for the result.
class ControlBridge {
 public:
  // Runs on the control reactor, possibly after its caller has stopped waiting. So it must own
  // everything that it uses of the request.
  template <typename Result>
  using Operation = Callback<void(Callback<void(Result)> on_done)>;

  explicit ControlBridge(Reactor& reactor) : reactor_(reactor) {}

  // `Result` is Status or a StatusOr. The operation never starts after `deadline`. If it has no
  // result by then, or the bridge is stopped, the call fails with kUnknown.
  template <typename Result>
  Result run_operation(TimePoint deadline, Operation<Result> operation) {
    return run_operation<Result>(reactor_, deadline, std::move(operation));
  }
  // The same, on any reactor.
  template <typename Result>
  Result run_operation(Reactor& reactor, TimePoint deadline, Operation<Result> operation) {
    const auto result = std::make_shared<std::optional<Result>>();
    Callback<void(Result)> on_done = [state = state_, result](Result value) {
      const std::lock_guard lock(state->mutex);
      *result = std::move(value);
      state->changed.notify_all();
    };
    reactor.post(
        [deadline, operation = std::move(operation), on_done = std::move(on_done)]() mutable {
          if (std::chrono::steady_clock::now() < deadline) {
            operation(std::move(on_done));
          }
        });
    std::unique_lock lock(state_->mutex);
    state_->changed.wait_until(lock, deadline,
                               [&] { return result->has_value() || state_->stopped; });
    if (!result->has_value()) {
      return make_error(StatusCode::kUnknown, "the controller did not finish the request in time");
    }
    return std::move(**result);
  }

  // Ends every current and later wait.
  void stop() {
    const std::lock_guard lock(state_->mutex);
    state_->stopped = true;
    state_->changed.notify_all();
  }

 private:
  struct SharedState {
    std::mutex mutex;
    std::condition_variable changed;
    bool stopped = false;
  };

  Reactor& reactor_;
  std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();
};

}  // namespace dyad::api
