// The interface through which protocol logic reaches time, randomness, the network and other
// cores. io_uring, epoll and the simulator implement it.
#pragma once

#include <memory>

#include "common/base/callback.h"
#include "common/base/status.h"
#include "common/base/time.h"
#include "common/io/endpoint.h"
#include "common/io/stream.h"

namespace dyad {

// Work that moves between reactors without allocation. It is in at most one queue at a time.
struct Job {
  void (*run)(Job& job) = nullptr;
  Job* next_job = nullptr;
};

// A one-shot timer that can be started again. Destroying it cancels it, also from its callback.
class Timer {
 public:
  virtual ~Timer() = default;
  // Replaces any earlier deadline. With no delay it fires in the next iteration, after polling.
  virtual void start(Duration delay) = 0;
  virtual void cancel() = 0;
  virtual bool is_pending() const = 0;
};

// Runs a callback once after the current iteration's events and before its output is sent, however
// often it was scheduled. One scheduled from such a callback also runs in the same iteration.
// Destroying it cancels it.
class DeferredCall {
 public:
  virtual ~DeferredCall() = default;
  virtual void schedule() = 0;
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
  virtual Endpoint get_endpoint() const = 0;
};

// A single-threaded event loop. Only get_time and post may be called from another thread.
class Reactor {
 public:
  virtual ~Reactor() = default;

  // Reads the machine's monotonic clock. The value is never cached.
  virtual TimePoint get_time() const = 0;
  // Fills `output` with cryptographically secure random bytes.
  virtual void fill_random(MutableBytes output) = 0;

  // Runs the work later on this reactor. Work that one thread posts runs in the order posted.
  virtual void post(Job& job) = 0;
  virtual void post(Callback<void()> callback) = 0;

  virtual std::unique_ptr<Timer> create_timer(Callback<void()> on_expiry) = 0;
  virtual std::unique_ptr<DeferredCall> create_deferred_call(Callback<void()> callback) = 0;

  // Starts to connect. Output may be written at once. A failure arrives through on_close.
  virtual std::unique_ptr<Stream> connect(const Endpoint& endpoint, StreamHandler& handler) = 0;
  virtual std::unique_ptr<Stream> adopt(std::unique_ptr<Socket> socket, StreamHandler& handler) = 0;
  virtual StatusOr<std::unique_ptr<Listener>> listen(
      const Endpoint& endpoint, Callback<void(std::unique_ptr<Socket>)> on_accept) = 0;

  // Returns a random identifier that is not 0.
  uint64_t generate_id() {
    uint64_t id = 0;
    while (id == 0) {
      fill_random(std::as_writable_bytes(std::span(&id, 1)));
    }
    return id;
  }
};

}  // namespace dyad
