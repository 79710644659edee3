// Lets several threads take turns at the objects of one shard.
//
// Every callback runs under one lock. Sockets and timers stay on the home reactor: what another
// thread does to them is queued, and the home reactor applies it at its next turn.
#pragma once

#include <absl/functional/function_ref.h>

#include "io/reactor.h"

namespace dyad {

class SharedReactor : public Reactor {
 public:
  // Runs `work` under the lock, on the thread of `caller`. Unless that is the home reactor, the
  // deferred calls that `work` schedules run too.
  virtual void run_locked(const Reactor& caller, absl::FunctionRef<void()> work) = 0;
};

// post(Job&) needs the lock. Streams cannot be detached.
std::unique_ptr<SharedReactor> create_shared_reactor(Reactor& home);

}  // namespace dyad
