#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "common/io/reactor.h"

namespace dyad::enclosure {

// Runs blocking work on threads that it starts on demand. It is thread-safe.
class WorkerPool {
 public:
  explicit WorkerPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  // Waits for the running work, and drops the rest.
  ~WorkerPool();

  // The callers bound the queue.
  void submit_work(Callback<void()> work);

 private:
  void run_worker();

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable work_available_;
  std::deque<Callback<void()>> queue_;
  std::vector<std::thread> threads_;
  size_t running_count_ = 0;
  bool is_stopping_ = false;
};

// Runs on_done(result) later on `reactor`.
template <typename Result>
void post_result(Reactor& reactor, Callback<void(Result)> on_done, Result result) {
  reactor.post([on_done = std::move(on_done), result = std::move(result)]() mutable {
    on_done(std::move(result));
  });
}

}  // namespace dyad::enclosure
