#pragma once

#include <algorithm>

#include "common/base/time.h"
#include "common/protocol/controller_report.pb.h"

namespace dyad {

// How long the next mirror session waits at each step, given how the earlier ones ended.
//
// A session that fails its proof delays no host, so the next one follows within seconds. Only
// failures that hosts have waited for lengthen the proof, up to a minute.
class RejoinBackoff {
 public:
  static constexpr Duration min_proof_duration = 1s;

  void record_session_end(Duration session_duration, wire::FailedPart failed_part,
                          bool was_proven) {
    flap_count_ = session_duration < flap_duration ? flap_count_ + 1 : 0;
    if (was_proven && session_duration >= 2 * max_proof_duration) {
      slow_failure_count_ = 0;
    }
    is_suspect_ = failed_part == wire::SLOW_MIRROR_LINK || failed_part == wire::PARTNER_IO_THREAD ||
                  (is_suspect_ && !was_proven);
    slow_failure_count_ += is_suspect_ && was_proven ? 1 : 0;
    attempt_count_ = was_proven || !is_suspect_ ? 1 : attempt_count_ + 1;
  }

  // From the end of a session to the start of the next.
  Duration get_rejoin_delay() const {
    return is_suspect_ ? compute_delay(250ms, attempt_count_, 4s)
                       : compute_delay(25ms, flap_count_, 400ms);
  }
  // A session must have been healthy for this long before a commit waits for the partner.
  Duration get_proof_duration() const {
    return is_suspect_ ? compute_delay(min_proof_duration, std::max(slow_failure_count_, 1U),
                                       max_proof_duration)
                       : Duration();
  }
  // From the start of a session to its first handover.
  Duration get_failback_delay() const { return compute_delay(100ms, flap_count_, 1600ms); }

 private:
  // A session that ends sooner counts as a flap.
  static constexpr Duration flap_duration = 2s;
  static constexpr Duration max_proof_duration = 1min;

  static Duration compute_delay(Duration first_delay, uint32_t failure_count, Duration max_delay) {
    return failure_count == 0
               ? Duration()
               : std::min(first_delay * (1 << std::min(failure_count - 1, 16U)), max_delay);
  }

  uint32_t flap_count_ = 0;
  uint32_t slow_failure_count_ = 0;  // Of proven sessions.
  uint32_t attempt_count_ = 0;       // Sessions that have ended since the slow failure began.
  bool is_suspect_ = false;          // No session has been proven since a slow failure.
};

}  // namespace dyad
