#include "enclosure/server/completion_throttle.h"
#include "common/base/check.h"

namespace dyad::enclosure {

CompletionThrottle::CompletionThrottle(Reactor& reactor, WriteRateLimiter& limiter,
                                       ConnectionKind kind, Callback<void(uint16_t)> on_release)
    : reactor_(reactor),
      limiter_(limiter),
      kind_(kind),
      on_release_(std::move(on_release)),
      release_call_(reactor.create_deferred_call([this] { release_writes(); })),
      grant_timer_(reactor.create_timer([this] { release_call_->schedule(); })) {}

void CompletionThrottle::add_write(uint16_t command_id, uint64_t byte_count) {
  if (!limiter_.is_enabled()) {
    on_release_(command_id);
    return;
  }
  writes_.push_back({command_id, static_cast<uint32_t>(byte_count)});
  unreserved_bytes_ += byte_count;
  release_call_->schedule();
}

void CompletionThrottle::restart_wait() {
  grant_timer_->cancel();
  release_call_->schedule();
}

void CompletionThrottle::discard_writes() {
  writes_.clear();
  reserved_bytes_ = 0;
  unreserved_bytes_ = 0;
}

void CompletionThrottle::release_writes() {
  if (grant_timer_->is_pending()) {
    return;
  }
  const TimePoint now = reactor_.get_time();
  auto write = writes_.begin();
  while (write != writes_.end()) {
    if (write->byte_count <= reserved_bytes_) {
      reserved_bytes_ -= write->byte_count;
      on_release_(write->command_id);
      ++write;
      continue;
    }
    const auto grant = limiter_.reserve_bandwidth(kind_, unreserved_bytes_, now);
    unreserved_bytes_ -= grant.byte_count;
    reserved_bytes_ += grant.byte_count;
    if (grant.start_time > now) {
      grant_timer_->start(grant.start_time - now);
      break;
    }
  }
  writes_.erase(writes_.begin(), write);
  DEBUG_ONLY(check_invariants());
}

void CompletionThrottle::check_invariants() const {
  DCHECK_EQ(writes_.empty(), reserved_bytes_ + unreserved_bytes_ == 0);
  DCHECK(writes_.empty() || grant_timer_->is_pending());
}

}  // namespace dyad::enclosure
