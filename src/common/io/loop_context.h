#pragma once

#include "common/io/byte_queue.h"
#include "common/io/call_queue.h"
#include "common/io/poller.h"

namespace dyad {

// The parts of an event loop that its streams use.
struct LoopContext {
  std::unique_ptr<Poller> poller;
  ByteQueuePool buffer_pool;
  CallQueue deferred_calls;
  // These run last in an iteration, directly before Poller::poll. They must not call a handler.
  CallQueue flush_calls;
};

}  // namespace dyad
