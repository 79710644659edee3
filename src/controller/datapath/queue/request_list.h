#pragma once

#include <utility>

#include "common/base/intrusive_list.h"
#include "common/base/limits.h"
#include "controller/datapath/scheduler/latency_window.h"
#include "controller/datapath/scheduler/request_class.h"
#include "controller/frontend/common/io_request.h"

namespace dyad {

// A request that has not started after this long is answered `busy`, before a host with a 250 ms
// I/O timeout would reset its connection.
constexpr Duration max_hold_duration = 150ms;
// A command's waits share max_hold_duration, since their sum must stay below a host's I/O timeout.
// A later wait, at the owner or after a liveness proof, gets at least this much.
constexpr Duration min_hold_duration = 25ms;
// How long other writes stay held for a request that waits for the started ones. So its retry finds
// no new ones after it has expired or needed a liveness proof.
constexpr Duration drain_retention = max_hold_duration;
// The limit for a throttled request with IoRequest::allows_long_hold. Linux times out after 30 s.
constexpr Duration max_throttled_hold_duration = 5s;

struct GetRequestLinks {
  IoRequest::Progress& operator()(IoRequest& request) const { return request.progress; }
};
using RequestList = IntrusiveList<IoRequest, GetRequestLinks>;

inline RequestClass get_class(const IoRequest& request) {
  return static_cast<RequestClass>(request.progress.class_index);
}

inline uint64_t get_transfer_bytes(const IoRequest& request) {
  return get_input_bytes(request.operation, request.length_bytes) +
         get_output_bytes(request.operation, request.length_bytes);
}

inline uint64_t get_end_offset(const IoRequest& request) {
  return request.operation == IoOperation::report_ranges
             ? request.query.end_offset_bytes
             : request.offset_bytes + request.length_bytes;
}

inline bool reads_snapshot(const IoRequest& request) {
  return uses_version_query(request.operation) && request.query.version_id != 0;
}

// Returns whether some of a write's slices have records.
inline bool has_started_slices(const IoRequest& request) {
  return request.operation == IoOperation::write && request.progress.issued_bytes > 0;
}

// A request of one sector costs as much as one of a page.
inline uint64_t get_cost_bytes(const IoRequest& request) {
  return std::max<uint64_t>(get_transfer_bytes(request), page_bytes);
}

inline void enter_window(IoRequest& request, LatencyWindow& window, TimePoint now) {
  DCHECK(request.progress.window == nullptr);
  request.progress.window = &window;
  request.progress.admission_time = now;
  request.progress.window_start_bytes =
      static_cast<uint32_t>(window.begin_request(request.length_bytes));
}

inline void leave_window(IoRequest& request, bool has_succeeded) {
  if (LatencyWindow* window = std::exchange(request.progress.window, nullptr)) {
    if (has_succeeded) {
      window->complete_request(request.length_bytes, request.progress.window_start_bytes,
                               request.origin->get_time() - request.progress.admission_time);
    } else {
      window->cancel_request(request.length_bytes);
    }
  }
}

// Returns a request, which is in no list, to its origin.
inline void complete_request(IoRequest& request, IoStatus status) {
  leave_window(request, status == IoStatus::ok);
  // The other failures state that nothing was written.
  request.progress.is_partly_written |= has_started_slices(request);
  request.status =
      status != IoStatus::ok && request.progress.is_partly_written ? IoStatus::busy : status;
  request.run = [](Job& job) {
    auto& completed = static_cast<IoRequest&>(job);
    completed.on_complete(completed);
  };
  request.origin->post(request);
}

inline void complete_requests(RequestList& requests, IoStatus status) {
  while (!requests.empty()) {
    complete_request(requests.pop_front(), status);
  }
}

inline bool has_no_other_path(const IoRequest& request) {
  return request.has_no_other_path != nullptr && request.has_no_other_path->load();
}

// Which started writes and reservation changes an owner gives up. The others outlast an isolation,
// so that their hosts learn their outcome.
enum class AbandonScope : uint8_t { all, retryable_elsewhere };

inline bool should_abandon(const IoRequest& request, AbandonScope scope) {
  return scope == AbandonScope::all || !has_no_other_path(request);
}

inline bool has_expired(const IoRequest& request, TimePoint now) {
  return now - request.progress.arrival_time >= max_hold_duration;
}

inline bool is_about_to_expire(const IoRequest& request, TimePoint now) {
  return has_expired(request, now + min_hold_duration);
}

inline bool has_association_ended(const IoRequest& request) {
  return request.deadline->load(std::memory_order_acquire) == TimePoint::min();
}

// Returns whether a write that starts now could commit after its host's I/O timeout, although its
// retry would not. The host would then reset its path, and the write would be journaled again.
inline bool is_too_late_to_start(const IoRequest& request, Duration commit_latency, TimePoint now) {
  const Duration wait = now - request.progress.arrival_time;
  return !request.allows_long_hold && !request.progress.is_partly_written &&
         wait > min_hold_duration && wait + commit_latency * 3 / 2 > max_hold_duration * 3 / 2;
}

// Gives an expired, throttled request another max_hold_duration, if its host still waits for it.
inline bool try_extend_hold(IoRequest& request, TimePoint now) {
  if (!request.allows_long_hold || now - request.start_time >= max_throttled_hold_duration ||
      now >= request.deadline->load(std::memory_order_acquire)) {
    return false;
  }
  request.progress.arrival_time = now;
  return true;
}

inline bool do_ranges_overlap(const IoRequest& first, const IoRequest& second) {
  return first.offset_bytes < second.offset_bytes + second.length_bytes &&
         second.offset_bytes < first.offset_bytes + first.length_bytes;
}

inline bool overlaps_any(const RequestList& requests, const IoRequest& request) {
  for (const IoRequest* other = requests.front(); other != nullptr; other = other->progress.next) {
    if (do_ranges_overlap(*other, request)) {
      return true;
    }
  }
  return false;
}

inline uint64_t to_drive_tag(IoRequest& request) { return std::bit_cast<uint64_t>(&request); }
inline IoRequest& from_drive_tag(uint64_t tag) { return *std::bit_cast<IoRequest*>(tag); }

}  // namespace dyad
