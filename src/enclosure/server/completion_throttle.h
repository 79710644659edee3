#pragma once

#include <vector>

#include "common/io/reactor.h"
#include "enclosure/server/write_rate_limiter.h"

namespace dyad::enclosure {

// Applies the rate cap to one connection by delaying the completions of writes that have already
// executed. So no other command, and no fence, ever waits for the cap.
class CompletionThrottle {
 public:
  CompletionThrottle(Reactor& reactor, WriteRateLimiter& limiter, ConnectionKind kind,
                     Callback<void(uint16_t command_id)> on_release);

  // Without a cap, `on_release` runs inside this call.
  void add_write(uint16_t command_id, uint64_t byte_count);

  // Stops waiting for a reservation that WriteRateLimiter::reset_clocks has cancelled.
  void restart_wait();

  void discard_writes();

 private:
  struct Write {
    uint16_t command_id;
    uint32_t byte_count;
  };

  void release_writes();
  void check_invariants() const;

  Reactor& reactor_;
  WriteRateLimiter& limiter_;
  ConnectionKind kind_;
  Callback<void(uint16_t)> on_release_;
  std::vector<Write> writes_;
  // These two add up to the size of `writes_`.
  uint64_t reserved_bytes_ = 0;
  uint64_t unreserved_bytes_ = 0;
  std::unique_ptr<DeferredCall> release_call_;
  std::unique_ptr<Timer> grant_timer_;  // Pending until the latest reservation starts.
};

}  // namespace dyad::enclosure
