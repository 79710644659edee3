// Holding a command for a host that may not retry it: the front end submits it again.
#pragma once

#include <utility>
#include <vector>

#include "controller/frontend/common/io_request.h"

namespace dyad {

// Passes each request to `resubmit` after a short delay.
class ResubmissionQueue {
 public:
  ResubmissionQueue(Reactor& reactor, Callback<void(IoRequest&)> resubmit)
      : resubmit_(std::move(resubmit)),
        timer_(reactor.create_timer([this] { resubmit_requests(); })) {}

  void add_request(IoRequest& request, TimePoint now) {
    requests_.push_back(&request);
    if (!timer_->is_pending()) {
      timer_->start(now - request.start_time < 1s ? min_delay : max_delay);
    }
  }

  void resubmit_requests() {
    for (IoRequest* request : std::exchange(requests_, {})) {
      resubmit_(*request);
    }
  }

 private:
  static constexpr Duration min_delay = 2ms;
  static constexpr Duration max_delay = 20ms;

  Callback<void(IoRequest&)> resubmit_;
  std::vector<IoRequest*> requests_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace dyad
