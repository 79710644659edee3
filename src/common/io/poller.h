// The part of an event loop that differs between epoll and io_uring.
#pragma once

#include <sys/socket.h>
#include <sys/types.h>

#include <deque>
#include <memory>

#include "common/base/bytes.h"
#include "common/base/check.h"
#include "common/base/status.h"
#include "common/base/time.h"

namespace dyad {

enum class InputMode : uint8_t {
  level_triggered,  // on_readable runs in each iteration in which the descriptor is readable.
  edge_triggered,   // on_readable runs after new input arrives, even if none is ever read.
  stream,           // Level-triggered, but the poller may receive the bytes by itself instead.
};

struct PollInterest {
  bool input = false;
  bool writable = false;
  bool error = false;

  bool operator==(const PollInterest&) const = default;
};

// Receives one descriptor's events from Poller::dispatch. An event may arrive after the interest in
// it has ended, but never after Poller::remove.
class PollHandler {
 public:
  virtual ~PollHandler() = default;

  // In InputMode::stream, returns the byte count that it read.
  virtual size_t on_readable() = 0;
  virtual void on_writable() {}
  // The connection has failed. Input that arrived earlier is still reported.
  virtual void on_error() {}
  // `result` is the byte count sent, or a negated errno value.
  virtual void on_sent(ssize_t /*result*/) {}

  // The poller has received `data`, which is valid only during the call.
  virtual void on_received(Bytes /*data*/) {}
  // The poller has reached the end of input. `error_number` is 0 after an orderly shutdown.
  virtual void on_input_end(int /*error_number*/) {}
  // Poller::is_receiving has become false.
  virtual void on_receive_stopped() {}
};

class Poller {
 public:
  virtual ~Poller() = default;

  virtual void prefault_buffers() {}

  // Registers `descriptor`, with no interest. Remove it before closing it.
  virtual void add(int descriptor, InputMode mode, PollHandler& handler) = 0;
  virtual void remove(int descriptor) = 0;
  virtual void set_interest(int descriptor, PollInterest interest) = 0;

  // Returns true while the poller may still take input from `descriptor`.
  virtual bool is_receiving(int descriptor) = 0;

  // Sends what fits without blocking. `message` has only parts. It and their data must stay valid
  // until the next poll() returns.
  virtual void send(int descriptor, const msghdr& message) = 0;

  // Passes all requests to the kernel and waits up to `timeout` for an event, or without limit for
  // Duration::max(). After a send(), `timeout` must be 0. It calls no handler.
  virtual void poll(Duration timeout) = 0;

  // Reports the events that poll() found. Returns false if there were none.
  virtual bool dispatch() = 0;
};

StatusOr<std::unique_ptr<Poller>> create_epoll_poller();
StatusOr<std::unique_ptr<Poller>> create_uring_poller();

// Identifies one registration of a descriptor, in the 64 bits that the kernel returns with an
// event.
struct PollToken {
  int32_t descriptor = 0;
  uint32_t generation : 24 = 0;
  uint32_t tag : 8 = 0;  // Defined by the poller.
};

// A poller's registrations, by descriptor. References to entries stay valid when others are added.
template <typename State>
class PollTable {
 public:
  struct Entry : State {
    PollToken token;
    PollHandler* handler = nullptr;
    InputMode mode = InputMode::level_triggered;
    PollInterest interest;
  };

  void add(int descriptor, InputMode mode, PollHandler& handler) {
    CHECK(descriptor >= 0);
    if (static_cast<size_t>(descriptor) >= entries_.size()) {
      entries_.resize(descriptor + 1);
    }
    Entry& entry = entries_[descriptor];
    CHECK(entry.handler == nullptr);
    entry.token.descriptor = descriptor;
    entry.handler = &handler;
    entry.mode = mode;
  }

  void remove(int descriptor) {
    Entry& entry = entries_[descriptor];
    PollToken next_token = entry.token;
    ++next_token.generation;
    entry = {};
    entry.token = next_token;
  }

  Entry& get_entry(int descriptor) { return entries_[descriptor]; }

  // Returns null if the registration has been removed, even if its descriptor is in use again.
  Entry* find_entry(PollToken token) {
    Entry& entry = entries_[token.descriptor];
    return entry.token.generation == token.generation ? &entry : nullptr;
  }

 private:
  std::deque<Entry> entries_;
};

}  // namespace dyad
