#pragma once

#include "common/io/condition.h"

namespace dyad {

// Gives tasks their turns in the order of their requests.
class TaskMutex {
 public:
  // A request, and then the ownership, until it is destroyed.
  class Turn {
   public:
    explicit Turn(TaskMutex& mutex) : mutex_(mutex) { mutex.turns_.push_back(*this); }
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn() {
      mutex_.turns_.erase(*this);
      mutex_.condition_.notify();
    }

    Task<> wait() {
      co_await mutex_.condition_.wait_until([this] { return mutex_.turns_.front() == this; });
    }

    Turn* previous = nullptr;
    Turn* next = nullptr;

   private:
    TaskMutex& mutex_;
  };

  explicit TaskMutex(Condition& condition) : condition_(condition) {}

 private:
  Condition& condition_;
  IntrusiveList<Turn, std::identity> turns_;
};

}  // namespace dyad
