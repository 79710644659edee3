#pragma once

#include "common/base/intrusive_list.h"
#include "controller/frontend/common/io_request.h"

namespace dyad {

// A request that has not started after this long is answered `busy`, before a host with a 250 ms
// I/O timeout would reset its connection.
constexpr Duration max_hold_duration = 150ms;

struct GetRequestLinks {
  IoRequest::Progress& operator()(IoRequest& request) const { return request.progress; }
};
using RequestList = IntrusiveList<IoRequest, GetRequestLinks>;

// Returns a request, which is in no list, to its origin.
inline void complete_request(IoRequest& request, IoStatus status) {
  request.status = status;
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

inline bool has_expired(const IoRequest& request, TimePoint now) {
  return now - request.progress.arrival_time >= max_hold_duration;
}

inline bool overlaps_any(const RequestList& requests, const IoRequest& request) {
  for (const IoRequest* other = requests.front(); other != nullptr; other = other->progress.next) {
    if (other->offset_bytes < request.offset_bytes + request.length_bytes &&
        request.offset_bytes < other->offset_bytes + other->length_bytes) {
      return true;
    }
  }
  return false;
}

inline uint64_t to_drive_tag(IoRequest& request) { return std::bit_cast<uint64_t>(&request); }
inline IoRequest& from_drive_tag(uint64_t tag) { return *std::bit_cast<IoRequest*>(tag); }

}  // namespace dyad
