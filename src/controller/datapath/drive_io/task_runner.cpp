#include "controller/datapath/drive_io/task_runner.h"

#include "common/base/check.h"

namespace dyad {

void TaskRunner::start_task(Condition& condition, Task<DriveStatus> task,
                            Callback<void(DriveStatus)> on_done) {
  DCHECK(!is_running());
  on_done_ = std::move(on_done);
  wrapper_.emplace(run_task(condition, std::move(task))).start();
  condition.notify();
}

Task<> TaskRunner::run_task(Condition& condition, Task<DriveStatus> task) {
  bool has_suspended = false;
  co_await condition.wait_until([&] { return std::exchange(has_suspended, true); });
  const DriveStatus status = co_await task;
  // Only a suspended coroutine may be destroyed.
  co_await await_callback([this, status](auto /*resume*/) { finish_task(status); });
}

void TaskRunner::finish_task(DriveStatus status) {
  wrapper_.reset();
  std::exchange(on_done_, nullptr)(status);
}

}  // namespace dyad
