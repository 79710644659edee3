#include "controller/datapath/drive_io/task_scheduler.h"

#include "common/base/check.h"

namespace dyad {

TaskScheduler::Waiter::~Waiter() {
  if (task_) {
    scheduler_.waiters_.erase(*this);
  }
}

void TaskScheduler::Waiter::await_suspend(std::coroutine_handle<> task) {
  task_ = task;
  scheduler_.waiters_.push_back(*this);
}

TaskScheduler::TaskScheduler(Reactor& task_reactor)
    : reactor(task_reactor),
      resume_call_(reactor.create_deferred_call([this] { resume_ready_tasks(); })) {}

Task<> TaskScheduler::sleep_for(Duration delay) {
  bool has_expired = false;
  const auto timer = reactor.create_timer([&] {
    has_expired = true;
    wake_tasks();
  });
  timer->start(delay);
  co_await wait_until([&] { return has_expired; });
}

void TaskScheduler::resume_ready_tasks() {
  for (size_t count = waiters_.size(); count > 0 && !waiters_.empty(); --count) {
    Waiter& waiter = waiters_.pop_front();
    if (waiter.condition_()) {
      wake_tasks();  // The task may fulfill a condition that has already been tested.
      std::exchange(waiter.task_, nullptr).resume();
    } else {
      waiters_.push_back(waiter);
    }
  }
}

void TaskRunner::start_task(TaskScheduler& scheduler, Task<DriveStatus> task,
                            Callback<void(DriveStatus)> on_done) {
  DCHECK(!is_running());
  on_done_ = std::move(on_done);
  wrapper_.emplace(run_task(scheduler, std::move(task))).start();
  scheduler.wake_tasks();
}

Task<> TaskRunner::run_task(TaskScheduler& scheduler, Task<DriveStatus> task) {
  bool has_suspended = false;
  co_await scheduler.wait_until([&] { return std::exchange(has_suspended, true); });
  const DriveStatus status = co_await task;
  // Only a suspended coroutine may be destroyed.
  co_await await_callback([this, status](auto /*resume*/) { finish_task(status); });
}

void TaskRunner::finish_task(DriveStatus status) {
  wrapper_.reset();
  std::exchange(on_done_, nullptr)(status);
}

}  // namespace dyad
