#pragma once

#include "common/base/ids.h"
#include "controller/control_plane/wait_times.h"
#include "controller/datapath/scheduler/headroom.h"
#include "controller/datapath/scheduler/volume_limiter.h"

namespace dyad {

// Rates and free space change without an event on the shard.
constexpr Duration max_decision_delay = 2ms;

// A waiting request, and the state of its volume.
struct Demand {
  RequestClass request_class = RequestClass::small_write;
  uint64_t byte_count = 0;  // Without the slices that have started.
  Duration age{};           // Since its host first sent it.
  Duration priority{};      // See ResourceScheduler::compute_priority.
  bool has_started_slices = false;
  bool must_finish = false;  // Its remaining slices start at once.
  VolumeId volume_id = 0;
  uint64_t volume_record_count = 0;
  bool has_volume_writes_in_flight = true;
  bool is_volume_journaling = false;  // Its commits wait for the drives.
  bool is_volume_stalled = false;     // It cannot destage, and this request would not repair it.
  // Of its journal and its partition. Only large writes are paced by it.
  double drive_headroom = ample_headroom;
  uint64_t reserved_window_bytes = 0;  // See RetrySeniority::reserve_window.
  VolumeLimiter* limiter = nullptr;    // Null without limits.

  // Returns what counts toward compute_required_wait.
  Duration get_counted_wait() const {
    return request_class == RequestClass::large_write ? std::max(priority, Duration()) : age;
  }
};

struct Decision {
  WaitReason reason = WaitReason::none;
  Duration retry_delay{};     // Offer the request again after this long, or after a completion.
  bool lacks_frames = false;  // No wait would let it start.

  bool must_wait() const { return reason != WaitReason::none; }
};

}  // namespace dyad
