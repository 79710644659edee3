// Support for objects that their own callbacks may destroy.
#pragma once

#include <utility>

#include "common/base/callback.h"

namespace dyad {

// A member whose destruction a LifetimeObserver on the stack detects.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;
  inline ~Lifetime();

 private:
  friend class LifetimeObserver;
  class LifetimeObserver* innermost_observer_ = nullptr;
};

class LifetimeObserver {
 public:
  explicit LifetimeObserver(Lifetime& lifetime)
      : lifetime_(&lifetime), outer_observer_(std::exchange(lifetime.innermost_observer_, this)) {}
  LifetimeObserver(const LifetimeObserver&) = delete;
  LifetimeObserver& operator=(const LifetimeObserver&) = delete;
  ~LifetimeObserver() {
    if (is_alive()) {
      lifetime_->innermost_observer_ = outer_observer_;
    }
  }

  bool is_alive() const { return lifetime_ != nullptr; }

 private:
  friend class Lifetime;
  Lifetime* lifetime_;
  LifetimeObserver* outer_observer_;
};

Lifetime::~Lifetime() {
  for (auto* observer = innermost_observer_; observer; observer = observer->outer_observer_) {
    observer->lifetime_ = nullptr;
  }
}

// A callback whose captures stay valid until it returns, even if it destroys its owner.
template <typename... Args>
class GuardedCallback {
 public:
  explicit GuardedCallback(Callback<void(Args...)> callback) : callback_(std::move(callback)) {}

  // Returns false if the call destroyed this object.
  bool invoke(Args... args) {
    const LifetimeObserver observer(lifetime_);
    Callback<void(Args...)> running_callback = std::move(callback_);
    running_callback(std::move(args)...);
    if (observer.is_alive()) {
      callback_ = std::move(running_callback);
    }
    return observer.is_alive();
  }

 private:
  Callback<void(Args...)> callback_;
  Lifetime lifetime_;
};

}  // namespace dyad
