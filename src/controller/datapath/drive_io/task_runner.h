// Support for coroutines that issue drive commands.
#pragma once

#include "common/io/condition.h"
#include "controller/datapath/drive_io/drive_queue.h"

// Awaits a Task<DriveStatus>, and returns its status from the calling coroutine unless it is `ok`.
#define AWAIT_OR_RETURN(task)                                                              \
  do {                                                                                     \
    if (const DriveStatus task_status = co_await (task); task_status != DriveStatus::ok) { \
      co_return task_status;                                                               \
    }                                                                                      \
  } while (false)

namespace dyad {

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
  void start_task(Condition& condition, Task<DriveStatus> task,
                  Callback<void(DriveStatus)> on_done);

 private:
  Task<> run_task(Condition& condition, Task<DriveStatus> task);
  void finish_task(DriveStatus status);

  Callback<void(DriveStatus)> on_done_;
  std::optional<Task<>> wrapper_;
};

}  // namespace dyad
