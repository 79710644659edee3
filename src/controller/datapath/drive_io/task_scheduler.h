// Support for coroutines that issue drive commands.
#pragma once

#include <absl/functional/function_ref.h>

#include "common/base/intrusive_list.h"
#include "common/io/reactor.h"
#include "common/io/task.h"
#include "controller/datapath/drive_io/drive_queue.h"

// Awaits a Task<DriveStatus>, and returns its status from the calling coroutine unless it is `ok`.
#define AWAIT_OR_RETURN(task)                                                              \
  do {                                                                                     \
    if (const DriveStatus task_status = co_await (task); task_status != DriveStatus::ok) { \
      co_return task_status;                                                               \
    }                                                                                      \
  } while (false)

namespace dyad {

// Runs coroutines on one reactor. Each waits for a condition, which is tested again after every
// call of wake_tasks.
class TaskScheduler {
 public:
  class [[nodiscard]] Waiter {
   public:
    Waiter(TaskScheduler& scheduler, absl::FunctionRef<bool()> condition)
        : scheduler_(scheduler), condition_(condition) {}
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;
    ~Waiter();

    bool await_ready() const { return condition_(); }
    void await_suspend(std::coroutine_handle<> task);
    void await_resume() const {}

    Waiter* previous = nullptr;
    Waiter* next = nullptr;

   private:
    friend class TaskScheduler;

    TaskScheduler& scheduler_;
    absl::FunctionRef<bool()> condition_;
    std::coroutine_handle<> task_;  // Null unless it is suspended.
  };

  explicit TaskScheduler(Reactor& task_reactor);

  // The result must be awaited in the same expression. A waiting task may be destroyed.
  Waiter wait_until(absl::FunctionRef<bool()> condition) { return {*this, condition}; }
  // With no delay, it lets the reactor serve host requests first.
  Task<> sleep_for(Duration delay);
  void wake_tasks() { resume_call_->schedule(); }

  Reactor& reactor;

 private:
  void resume_ready_tasks();

  std::unique_ptr<DeferredCall> resume_call_;
  IntrusiveList<Waiter, std::identity> waiters_;
};

// Returns the status of two commands together. An unknown outcome dominates a media error.
constexpr DriveStatus combine_statuses(DriveStatus first, DriveStatus second) {
  return second == DriveStatus::ok ||
                 (second == DriveStatus::media_error && first != DriveStatus::ok)
             ? first
             : second;
}

// Runs one task at a time. Destroying the runner destroys the task.
class TaskRunner {
 public:
  bool is_running() const { return wrapper_.has_value(); }
  // `on_done` never runs inside this call, and may start the next task.
  void start_task(TaskScheduler& scheduler, Task<DriveStatus> task,
                  Callback<void(DriveStatus)> on_done);

 private:
  Task<> run_task(TaskScheduler& scheduler, Task<DriveStatus> task);
  void finish_task(DriveStatus status);

  Callback<void(DriveStatus)> on_done_;
  std::optional<Task<>> wrapper_;
};

}  // namespace dyad
