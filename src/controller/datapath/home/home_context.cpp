#include "controller/datapath/home/home_context.h"

namespace dyad {

HomeContext::Waiter::~Waiter() {
  if (task_) {
    context_.waiters_.erase(*this);
  }
}

void HomeContext::Waiter::await_suspend(std::coroutine_handle<> task) {
  task_ = task;
  context_.waiters_.push_back(*this);
}

HomeContext::HomeContext(Reactor& shard_reactor, DriveQueue& foreground, DriveQueue& background,
                         const std::atomic<int>& urgent_shard_count,
                         const HomeOptions& home_options)
    : reactor(shard_reactor),
      foreground_drives(foreground),
      background_drives(background),
      options(home_options),
      cache(options.metadata_cache_bytes / sizeof(MetadataSector)),
      urgent_shard_count_(urgent_shard_count),
      resume_call_(reactor.create_deferred_call([this] { resume_ready_tasks(); })) {}

Task<> HomeContext::sleep_for(Duration delay) {
  bool has_expired = false;
  const auto timer = reactor.create_timer([&] {
    has_expired = true;
    wake_tasks();
  });
  timer->start(delay);
  co_await wait_until([&] { return has_expired; });
}

void HomeContext::resume_ready_tasks() {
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

}  // namespace dyad
