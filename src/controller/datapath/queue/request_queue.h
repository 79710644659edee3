#pragma once

#include <absl/functional/function_ref.h>

#include <array>

#include "controller/datapath/queue/retry_seniority.h"
#include "controller/datapath/scheduler/resource_scheduler.h"

namespace dyad {

// One volume's requests that have not started. Each class is in the order in which hosts first sent
// its requests.
class RequestQueue {
 public:
  struct Selection {
    RequestClass request_class = RequestClass::small_read;
    Duration priority = Duration::min();
  };

  RequestQueue(ResourceScheduler& resources, RetrySeniority& seniority)
      : resources_(resources), seniority_(seniority) {}

  RequestClassMask get_waiting_classes() const { return waiting_classes_; }
  const RequestList& get_requests(RequestClass request_class) const {
    return lanes_[static_cast<size_t>(request_class)].requests;
  }
  // Returns the longest wait of a small write for the core, the mirror link or the drives.
  Duration get_small_write_wait(TimePoint now) const;
  // Returns which of `classes` has the request with the highest priority. Each must have a request.
  // The classes of a limited volume share its limits, so no host's share counts there.
  Selection select_class(RequestClassMask classes, bool is_limited, TimePoint now) const;
  // Returns whether the first large write has started. No other queued request can have.
  bool has_started_write() const {
    const IoRequest* request = get_requests(RequestClass::large_write).front();
    return request != nullptr && has_started_slices(*request);
  }

  void add_request(IoRequest& request);
  IoRequest& take_first(RequestClass request_class);
  // Reverses take_first.
  void restore_first(IoRequest& request);

  // Notes that a request of the class has had its turn.
  void mark_served(RequestClass request_class, TimePoint now) {
    lanes_[static_cast<size_t>(request_class)].service_time = now;
  }
  // Notes that the ResourceScheduler delays the class, and that no failure does.
  void mark_throttled(RequestClass request_class, TimePoint now) {
    lanes_[static_cast<size_t>(request_class)].throttle_end_time = now + max_hold_duration;
  }
  void set_wait_reason(RequestClassMask classes, WaitReason cause);
  // Adds `duration` for each request. Those outside `startable_classes` wait for an owner.
  void sample_waits(RequestClassMask startable_classes, Duration duration, WaitTimes& times) const;
  // Returns the requests that have waited for max_hold_duration to their hosts for a retry. A
  // throttled request stays if its host allows that.
  void expire_requests(TimePoint now);
  // Keeps the partly done writes of hosts that have no other path.
  void abandon_requests(IoStatus status);
  // Answers `busy` for each failed write-through, which no other owner may repeat.
  void interrupt_partly_written_requests();
  // Answers `busy` for each failed write-through that `started_write` overlaps. Its record would
  // repeat sectors that it has written, and so undo `started_write` (safety rule 16).
  void interrupt_overtaken_writes(const IoRequest& started_write);

  void check_invariants() const;

 private:
  struct Lane {
    RequestList requests;
    TimePoint throttle_end_time = TimePoint::min();
    TimePoint service_time = TimePoint::min();
    WaitReason wait_reason = WaitReason::cpu;
  };

  Lane& get_lane(const IoRequest& request) { return lanes_[request.progress.class_index]; }
  void count_request(const IoRequest& request);
  IoRequest& remove_request(IoRequest& request);
  void interrupt_partly_written_requests(absl::FunctionRef<bool(const IoRequest&)> is_selected);

  ResourceScheduler& resources_;
  RetrySeniority& seniority_;
  uint32_t partly_written_count_ = 0;
  RequestClassMask waiting_classes_ = 0;
  bool has_removed_abandoned_request_ = false;  // Its retry may be queued already.
  uint64_t promoted_abandoned_count_ = 0;       // See RetrySeniority::get_abandoned_count.
  TimePoint next_expiry_scan_time_ = TimePoint::min();
  std::array<Lane, request_class_count> lanes_;
};

}  // namespace dyad
