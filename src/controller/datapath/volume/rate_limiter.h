#pragma once

#include "controller/datapath/volume/retry_seniority.h"
#include "controller/datapath/volume/volume_policy.h"

namespace dyad {

// Delays one volume's requests to its limits, in the order in which their hosts first sent them.
// A request that would wait too long is answered `busy`, and its retry keeps its turn.
class RateLimiter {
 public:
  RateLimiter(Reactor& reactor, Callback<void(IoRequest&)> on_release);

  // Limits of 0 release every waiting request at once.
  void set_limits(const RateLimits& limits);
  void submit_request(IoRequest& request);
  void abandon_requests(IoStatus status) { complete_requests(waiting_, status); }

 private:
  // A token bucket that may go into debt, so that a request of any size passes.
  struct Bucket {
    TimePoint ready_time = TimePoint::min();

    void charge(uint64_t amount, uint64_t amount_per_second, TimePoint now);
  };

  void release_requests();
  void expire_requests(TimePoint now);
  TimePoint get_ready_time() const { return std::max(operations_.ready_time, bytes_.ready_time); }

  Reactor& reactor_;
  Callback<void(IoRequest&)> on_release_;
  std::unique_ptr<Timer> timer_;
  RateLimits limits_;
  Bucket operations_;
  Bucket bytes_;
  RequestList waiting_;
  RetrySeniority seniority_;
  TimePoint next_expiry_time_ = TimePoint::min();
};

}  // namespace dyad
