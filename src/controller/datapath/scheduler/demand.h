#pragma once

#include "controller/control_plane/wait_times.h"
#include "controller/datapath/scheduler/latency_window.h"
#include "controller/datapath/scheduler/request_class.h"
#include "controller/datapath/scheduler/volume_limiter.h"

namespace dyad {

// An excess write of this priority has waited 200 ms, and gets the resources of a small one.
constexpr Duration max_penalized_priority = 310ms;

// A request's rank among those that wait. The highest goes first.
struct Rank {
  bool is_overdue = false;  // It has reached its deadline, and no rate delays it.
  Duration priority = Duration::min();

  auto operator<=>(const Rank&) const = default;
};

// A waiting request, and the state of its volume.
struct Demand {
  RequestClass request_class = RequestClass::small_write;
  uint64_t byte_count = 0;  // Without the slices that have started.
  Rank rank{.priority{}};
  bool has_started_slices = false;
  bool must_finish = false;  // Its remaining slices start at once.
  uint64_t volume_record_count = 0;
  bool is_volume_journaling = false;   // Its commits wait for the drives.
  bool is_journal_space_low = false;   // The rest is kept for small writes.
  bool is_journal_backlogged = false;  // See JournalSink's BacklogLimit.
  bool is_volume_stalled = false;      // It cannot destage, and this request would not repair it.
  VolumeLimiter* limiter = nullptr;    // Null without limits.
  LatencyWindow* small_write_window = nullptr;  // The volume's own.

  // Returns whether it is an excess write that leaves resources to the small ones.
  bool is_penalized() const {
    return request_class == RequestClass::excess_write && rank.priority < max_penalized_priority;
  }
};

struct Decision {
  WaitReason reason = WaitReason::none;
  Duration retry_delay{};     // Offer the request again after this long, or after a completion.
  bool lacks_frames = false;  // No rate would let it start.

  bool must_wait() const { return reason != WaitReason::none; }
};

}  // namespace dyad
