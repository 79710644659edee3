// Coroutines for control logic that reads best as a sequence of steps on one reactor.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "common/base/callback.h"

namespace dyad {

namespace task_detail {

template <typename T>
struct Result {
  void return_value(T returned) { value.emplace(std::move(returned)); }
  T take_value() { return std::move(*value); }
  std::optional<T> value;
};

template <>
struct Result<void> {
  void return_void() {}
  void take_value() {}
};

}  // namespace task_detail

// A coroutine that runs when it is awaited or started. Destroying the task destroys it, so whatever
// it waits for must not call back afterwards.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_detail::Result<T> {
    struct ResumeCaller : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> task) noexcept {
        return task.promise().caller;
      }
    };

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    ResumeCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> caller = std::noop_coroutine();
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  ~Task() {
    if (handle_) {
      handle_.destroy();
    }
  }

  void start() { handle_.resume(); }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Calls `start` with a callback, and waits for that callback's argument. The callback must run
// later, not inside `start`.
template <typename T = void, typename Start>
auto await_callback(Start start) {
  struct Awaiter : std::suspend_always {
    Start start;
    task_detail::Result<T> result;

    void await_suspend(std::coroutine_handle<> caller) {
      if constexpr (std::is_void_v<T>) {
        start([caller] { caller.resume(); });
      } else {
        start([this, caller](T value) {
          result.return_value(std::move(value));
          caller.resume();
        });
      }
    }
    T await_resume() { return result.take_value(); }
  };
  return Awaiter{{}, std::move(start), {}};
}

}  // namespace dyad
