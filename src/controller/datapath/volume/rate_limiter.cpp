#include "controller/datapath/volume/rate_limiter.h"

namespace dyad {
namespace {

// An idle volume saves up this much of its rate.
constexpr Duration burst_duration = 50ms;
// It leaves a released request the rest of max_hold_duration to start.
constexpr Duration max_wait_duration = 100ms;
constexpr Duration min_release_interval = 200us;
constexpr Duration expiry_interval = 10ms;

}  // namespace

RateLimiter::RateLimiter(Reactor& reactor, Callback<void(IoRequest&)> on_release)
    : reactor_(reactor),
      on_release_(std::move(on_release)),
      timer_(reactor.create_timer([this] { release_requests(); })) {}

void RateLimiter::Bucket::charge(uint64_t amount, uint64_t amount_per_second, TimePoint now) {
  if (amount_per_second != 0) {
    ready_time = std::max(ready_time, now - burst_duration) +
                 Duration(amount * std::nano::den / amount_per_second);
  }
}

void RateLimiter::set_limits(const RateLimits& limits) {
  if (std::exchange(limits_, limits) != limits) {
    operations_ = bytes_ = {};
    release_requests();
  }
}

void RateLimiter::submit_request(IoRequest& request) {
  seniority_.enqueue_write(waiting_, request);
  if (waiting_.size() == 1) {
    release_requests();
  }
}

void RateLimiter::release_requests() {
  const TimePoint now = reactor_.get_time();
  while (!waiting_.empty() && get_ready_time() <= now) {
    IoRequest& request = waiting_.pop_front();
    operations_.charge(1, limits_.operations_per_second, now);
    bytes_.charge(request.length_bytes, limits_.bytes_per_second, now);
    on_release_(request);
  }
  if (now >= next_expiry_time_) {
    expire_requests(now);
  }
  if (!waiting_.empty()) {
    timer_->start(std::clamp(get_ready_time() - now, min_release_interval, expiry_interval));
  }
}

void RateLimiter::expire_requests(TimePoint now) {
  next_expiry_time_ = now + expiry_interval;
  for (IoRequest* next = waiting_.front(); next != nullptr;) {
    IoRequest& request = *std::exchange(next, next->progress.next);
    if (now - request.progress.arrival_time >= max_wait_duration) {
      seniority_.remember_write(request);
      complete_request(waiting_.erase(request), IoStatus::busy);
    }
  }
}

}  // namespace dyad
