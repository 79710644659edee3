#include "common/io/condition.h"

namespace dyad {

Condition::Waiter::~Waiter() {
  if (task_) {
    condition_.waiters_.erase(*this);
  }
}

void Condition::Waiter::await_suspend(std::coroutine_handle<> task) {
  task_ = task;
  condition_.waiters_.push_back(*this);
}

Condition::Condition(Reactor& reactor)
    : reactor_(reactor),
      resume_call_(reactor.create_deferred_call([this] { resume_ready_tasks(); })) {}

Task<> Condition::sleep_for(Duration delay) {
  bool has_expired = false;
  const auto timer = reactor_.create_timer([&] {
    has_expired = true;
    notify();
  });
  timer->start(delay);
  co_await wait_until([&] { return has_expired; });
}

void Condition::resume_ready_tasks() {
  for (size_t count = waiters_.size(); count > 0 && !waiters_.empty(); --count) {
    Waiter& waiter = waiters_.pop_front();
    if (waiter.predicate_()) {
      notify();  // The task may fulfill a predicate that has already been tested.
      std::exchange(waiter.task_, nullptr).resume();
    } else {
      waiters_.push_back(waiter);
    }
  }
}

void TaskGroup::spawn(Task<> task) {
  members_.remove_if([](const Member& member) { return member.has_ended; });
  Member& member = members_.emplace_back();
  ++running_count_;
  member.wrapper.emplace(run_member(member, std::move(task))).start();
}

Task<> TaskGroup::wait_for_all() {
  co_await condition_.wait_until([this] { return running_count_ == 0; });
}

Task<> TaskGroup::run_member(Member& member, Task<> task) {
  {
    // The frame and the parameters of `task` are freed when it ends, not at the next spawn.
    Task<> running_task = std::move(task);
    co_await running_task;
  }
  member.has_ended = true;
  --running_count_;
  condition_.notify();
}

}  // namespace dyad
