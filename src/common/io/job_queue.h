// Intrusive job queues. None of them touches its jobs on destruction, so a stopped loop's queued
// jobs may be destroyed before it.
#pragma once

#include <atomic>
#include <utility>

#include "common/io/reactor.h"

namespace dyad {

// A single-threaded FIFO queue.
class JobQueue {
 public:
  bool is_empty() const { return head_ == nullptr; }

  void push(Job& job) {
    job.next_job = nullptr;
    append(job, job);
  }

  // Appends, oldest first, a chain that is linked from `newest` to oldest.
  void push_reversed(Job& newest) {
    Job* oldest = nullptr;
    for (Job* job = &newest; job != nullptr;) {
      Job* older = std::exchange(job->next_job, oldest);
      oldest = std::exchange(job, older);
    }
    append(*oldest, newest);
  }

  // Also runs the jobs that these jobs push.
  void run_all() {
    while (Job* job = head_) {
      head_ = std::exchange(job->next_job, nullptr);
      job->run(*job);
    }
  }

 private:
  void append(Job& first, Job& last) {
    (head_ ? tail_->next_job : head_) = &first;
    tail_ = &last;
  }

  Job* head_ = nullptr;
  Job* tail_ = nullptr;
};

// Jobs that one thread will publish together, linked from newest to oldest. It is never empty.
struct JobBatch {
  explicit JobBatch(Job& job) : newest(&job), oldest(&job) {}
  void push(Job& job) { job.next_job = std::exchange(newest, &job); }

  Job* newest;
  Job* oldest;
};

// A lock-free stack with many producers and one consumer. The consumer's sleep state is a marker in
// the same word, so exactly one producer learns that it must wake the consumer.
class alignas(128) JobInbox {
 public:
  // Returns true if the caller must wake the consumer.
  [[nodiscard]] bool publish(const JobBatch& batch) {
    Job* previous = newest_.load(std::memory_order_relaxed);
    do {
      batch.oldest->next_job = previous == &sleep_marker_ ? nullptr : previous;
    } while (!newest_.compare_exchange_weak(previous, batch.newest, std::memory_order_release,
                                            std::memory_order_relaxed));
    return previous == &sleep_marker_;
  }

  // Marks the consumer as asleep until its next move_jobs_to. Fails if the inbox holds jobs.
  [[nodiscard]] bool try_mark_asleep() {
    Job* expected = nullptr;
    return newest_.compare_exchange_strong(expected, &sleep_marker_, std::memory_order_relaxed);
  }

  // Returns false if the inbox was empty.
  bool move_jobs_to(JobQueue& queue) {
    if (newest_.load(std::memory_order_relaxed) == nullptr) {
      return false;
    }
    Job* newest = newest_.exchange(nullptr, std::memory_order_acquire);
    if (newest == &sleep_marker_) {
      return false;
    }
    queue.push_reversed(*newest);
    return true;
  }

 private:
  std::atomic<Job*> newest_ = nullptr;
  Job sleep_marker_;
};

}  // namespace dyad
