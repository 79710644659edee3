// What requests wait for before they start.
#pragma once

#include <array>
#include <string_view>

#include "common/base/time.h"

namespace dyad {

enum class WaitReason : uint8_t {
  none,
  cpu,             // The shard has not considered the request yet, or its loop iteration was full.
  transfer,        // For the front end's buffers, and then for the host's data.
  ownership,       // The volume has no owner that accepts requests.
  forwarding,      // For the window of requests to the partner.
  volume_limit,    // The operator's.
  stalled_volume,  // The volume cannot destage, or the drives have no space.
  cache_space,
  journal_space,
  small_requests,   // Their backlog has precedence.
  background_work,  // Its deadline has precedence.
  mirror_link,
  drives,
  conflict,  // With another request of the volume, or with its uncommitted records.
};

constexpr std::array<std::string_view, 14> wait_reason_names{"none",
                                                             "cpu",
                                                             "transfer",
                                                             "ownership",
                                                             "forwarding",
                                                             "volume_limit",
                                                             "stalled_volume",
                                                             "cache_space",
                                                             "journal_space",
                                                             "small_requests",
                                                             "background_work",
                                                             "mirror_link",
                                                             "drives",
                                                             "conflict"};
static_assert(wait_reason_names.size() == static_cast<size_t>(WaitReason::conflict) + 1);

// Sums of the waits of requests, indexed by WaitReason.
struct WaitTimes {
  using Sums = std::array<std::chrono::microseconds, wait_reason_names.size()>;

  Sums small{};
  Sums large{};

  void add_wait(WaitReason cause, bool is_large, Duration wait) {
    (is_large ? large : small)[static_cast<size_t>(cause)] +=
        std::chrono::round<std::chrono::microseconds>(wait);
  }

  WaitTimes& operator+=(const WaitTimes& other) {
    for (size_t index = 0; index < small.size(); ++index) {
      small[index] += other.small[index];
      large[index] += other.large[index];
    }
    return *this;
  }
};

}  // namespace dyad
