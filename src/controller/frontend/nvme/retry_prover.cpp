#include "controller/frontend/nvme/retry_prover.h"

#include <algorithm>
#include <tuple>

#include "common/base/checksum.h"

namespace dyad::nvme {
namespace {

auto list_retry_fields(const Command& command) {
  return std::tuple(command.opcode, command.nsid, command.cdw10, command.cdw11, command.cdw12);
}

}  // namespace

void RetryProver::add_refusal(const Request& request) {
  refusals_.push_back({.command = request.command,
                       .data_checksum = compute_crc32c(request.buffer.get_bytes()),
                       .command_count = command_count_,
                       .challenge = request.challenge});
}

void RetryProver::note_command(const Request& request, ProofTracker& tracker) {
  ++command_count_;
  // The host receives completions in order, so an answer also covers the earlier refusals.
  const auto last_answered =
      std::find_if(refusals_.rbegin(), refusals_.rend(),
                   [&](const Refusal& refusal) { return is_answered_by(refusal, request); });
  for (auto count = refusals_.rend() - last_answered; count > 0; --count) {
    tracker.adopt_challenge(refusals_.front().challenge);
    refusals_.pop_front();
  }
}

// Until the host has the refusal, the refused command and all later ones are outstanding. So it can
// neither reuse that command ID nor send max_queue_depth further commands, and has no cause to
// repeat the command.
bool RetryProver::is_answered_by(const Refusal& refusal, const Request& request) const {
  return request.command.cid == refusal.command.cid ||
         command_count_ - refusal.command_count >= max_queue_depth ||
         (list_retry_fields(request.command) == list_retry_fields(refusal.command) &&
          compute_crc32c(request.buffer.get_bytes()) == refusal.data_checksum);
}

}  // namespace dyad::nvme
