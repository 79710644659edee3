#pragma once

#include <deque>

#include "common/base/callback.h"
#include "common/base/status.h"
#include "common/base/time.h"

namespace dyad {

// The callers that wait to learn that this controller's configuration is current (safety rule 15).
// Each needs the generation from a round trip that began after its call, to the enclosure or to the
// partner in the session, and then needs this controller to have applied that generation.
class ConfigConfirmations {
 public:
  void add_request(Callback<void(Status)> on_done, TimePoint deadline);

  // Returns the value for record_round_trip, if a round trip begins now.
  uint64_t get_last_sequence() const { return last_sequence_; }
  void record_round_trip(uint64_t sequence, uint64_t generation);

  void complete_through(uint64_t applied_generation);
  // Fails the requests whose deadline is `time` or earlier.
  void expire_requests(TimePoint time);

  void check_invariants() const;

 private:
  struct Request {
    Callback<void(Status)> on_done;
    uint64_t sequence = 0;
    TimePoint deadline;
    uint64_t generation = 0;
  };

  void complete_first_request(const Status& status);

  std::deque<Request> requests_;  // Oldest first.
  size_t answered_count_ = 0;     // The first requests, whose `generation` is set.
  uint64_t last_sequence_ = 0;
};

}  // namespace dyad
