#include "enclosure/server/worker_pool.h"

#include <pthread.h>

#include "common/base/cpu_affinity.h"
#include "common/base/process_setup.h"

namespace dyad::enclosure {

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  work_available_.notify_all();
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

void WorkerPool::submit_work(Callback<void()> work) {
  {
    const std::lock_guard lock(mutex_);
    queue_.push_back(std::move(work));
    if (threads_.size() < std::min(running_count_ + queue_.size(), max_thread_count_)) {
      threads_.emplace_back([this] { run_worker(); });
    }
  }
  work_available_.notify_one();
}

void WorkerPool::run_worker() {
  ::pthread_setname_np(::pthread_self(), "worker");
  unbind_thread();  // A reactor started this thread, and must keep its CPU to itself.
  std::unique_lock lock(mutex_);
  while (true) {
    work_available_.wait(lock, [this] { return is_stopping_ || !queue_.empty(); });
    if (is_stopping_) {
      return;
    }
    Callback<void()> work = std::move(queue_.front());
    queue_.pop_front();
    ++running_count_;
    lock.unlock();
    work();
    lock.lock();
    --running_count_;
  }
}

}  // namespace dyad::enclosure
