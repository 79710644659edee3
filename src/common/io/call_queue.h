#pragma once

#include "common/io/lifetime.h"
#include "common/io/reactor.h"

namespace dyad {

// An intrusive FIFO queue of scheduled calls.
class CallQueue {
 public:
  class Call final : public DeferredCall {
   public:
    Call(CallQueue& queue, Callback<void()> callback)
        : queue_(queue), callback_(std::move(callback)) {}
    ~Call() override { cancel(); }

    void schedule() override {
      if (!std::exchange(is_scheduled_, true)) {
        next_ = nullptr;
        previous_ = std::exchange(queue_.tail_, this);
        (previous_ ? previous_->next_ : queue_.head_) = this;
      }
    }

   private:
    friend class CallQueue;

    void cancel() {
      if (std::exchange(is_scheduled_, false)) {
        (previous_ ? previous_->next_ : queue_.head_) = next_;
        (next_ ? next_->previous_ : queue_.tail_) = previous_;
      }
    }

    CallQueue& queue_;
    bool is_scheduled_ = false;
    Call* previous_ = nullptr;
    Call* next_ = nullptr;
    GuardedCallback<> callback_;
  };

  bool is_empty() const { return head_ == nullptr; }

  // Runs the oldest call. Returns false if there is none.
  bool run_next() {
    Call* call = head_;
    if (call == nullptr) {
      return false;
    }
    call->cancel();
    call->callback_.invoke();
    return true;
  }

 private:
  Call* head_ = nullptr;
  Call* tail_ = nullptr;
};

}  // namespace dyad
