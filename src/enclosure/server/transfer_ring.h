#pragma once

#include "common/io/event_loop.h"
#include "enclosure/server/storage.h"

struct io_uring;

namespace dyad::enclosure {

// Submits one event loop's drive reads and writes through an io_uring of its own, with one system
// call for each iteration of the loop. Only that loop uses it.
class TransferRing {
 public:
  // `result` is the byte count, or a negated errno value.
  using CompletionCallback = Callback<void(DriveOperation& operation, int result)>;

  static StatusOr<std::unique_ptr<TransferRing>> create(EventLoop& loop,
                                                        CompletionCallback on_completion);
  // Waits for the transfers in the kernel, and does not report them. The loop has stopped.
  ~TransferRing();

  const Reactor& get_reactor() const { return loop_; }
  bool is_full() const;
  // Starts a read or write at `offset` of `descriptor`. Requires !is_full().
  void submit_transfer(DriveOperation& operation, int descriptor, uint64_t offset);

 private:
  TransferRing(EventLoop& loop, std::unique_ptr<io_uring> ring, CompletionCallback on_completion);

  void enter_kernel();
  void reap_completions();
  void check_invariants() const;

  EventLoop& loop_;
  std::unique_ptr<io_uring> ring_;
  CompletionCallback on_completion_;
  uint32_t pending_count_ = 0;  // Prepared, and not yet reaped.
  std::unique_ptr<DeferredCall> enter_call_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<DescriptorWatch> completion_watch_;
};

}  // namespace dyad::enclosure
