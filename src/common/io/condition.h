// Lets coroutines on one reactor wait for a predicate, for a delay and for each other.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <list>

#include "common/base/intrusive_list.h"
#include "common/io/reactor.h"
#include "common/io/task.h"

namespace dyad {

// Each waiting task's predicate is tested again after every call of notify, from the reactor's
// loop. A waiting task may be destroyed. A task must not destroy the condition that resumed it.
class Condition {
 public:
  class [[nodiscard]] Waiter {
   public:
    Waiter(Condition& condition, absl::FunctionRef<bool()> predicate)
        : condition_(condition), predicate_(predicate) {}
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;
    ~Waiter();

    bool await_ready() const { return predicate_(); }
    void await_suspend(std::coroutine_handle<> task);
    void await_resume() const {}

    Waiter* previous = nullptr;
    Waiter* next = nullptr;

   private:
    friend class Condition;

    Condition& condition_;
    absl::FunctionRef<bool()> predicate_;
    std::coroutine_handle<> task_;  // Null unless it is suspended.
  };

  explicit Condition(Reactor& reactor);

  // The result must be awaited in the same expression. The predicate holds when the task resumes.
  Waiter wait_until(absl::FunctionRef<bool()> predicate) { return {*this, predicate}; }
  // With no delay, it lets the reactor serve other events first.
  Task<> sleep_for(Duration delay);
  void notify() { resume_call_->schedule(); }

 private:
  void resume_ready_tasks();

  Reactor& reactor_;
  std::unique_ptr<DeferredCall> resume_call_;
  IntrusiveList<Waiter, std::identity> waiters_;
};

// Owns concurrent tasks. Destroying the group destroys those that are still running.
class TaskGroup {
 public:
  // `condition` is notified whenever a task ends.
  explicit TaskGroup(Condition& condition) : condition_(condition) {}

  // Runs `task` up to its first suspension.
  void spawn(Task<> task);
  size_t get_running_count() const { return running_count_; }
  Task<> wait_for_all();

 private:
  struct Member {
    std::optional<Task<>> wrapper;
    bool has_ended = false;
  };

  Task<> run_member(Member& member, Task<> task);

  Condition& condition_;
  std::list<Member> members_;
  size_t running_count_ = 0;
};

}  // namespace dyad
