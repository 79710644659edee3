// The round trip of safety rule 12 for a host that uses no asynchronous events. A suspect write
// gets a path error, and the proof is a command that the host can have sent only after that error.
#pragma once

#include <deque>

#include "controller/frontend/common/liveness.h"
#include "controller/frontend/nvme/request.h"

namespace dyad::nvme {

// For one I/O queue.
class RetryProver {
 public:
  // Call it when `request` is completed with a path error because of request.challenge.
  void add_refusal(const Request& request);
  // Call it before each command is executed. Passes the challenges that it answers to `tracker`.
  void note_command(const Request& request, ProofTracker& tracker);

 private:
  struct Refusal {
    Command command;
    uint32_t data_checksum = 0;
    uint64_t command_count = 0;  // The value of command_count_ at the refusal.
    LivenessChallenge challenge;
  };

  bool is_answered_by(const Refusal& refusal, const Request& request) const;

  std::deque<Refusal> refusals_;  // In the order of their completions.
  uint64_t command_count_ = 0;
};

}  // namespace dyad::nvme
