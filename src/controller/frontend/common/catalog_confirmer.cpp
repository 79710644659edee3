#include "controller/frontend/common/catalog_confirmer.h"

#include "common/base/check.h"

namespace dyad {

CatalogConfirmer::CatalogConfirmer(const FrontEndOptions& options, Reactor& reactor,
                                   Duration timeout)
    : options_(options),
      reactor_(reactor),
      timeout_(timeout),
      expiry_timer_(reactor.create_timer([this] { expire_waiters(reactor_.get_time()); })) {}

void CatalogConfirmer::confirm_catalog(Callback<void(bool)> on_result) {
  if (waiters_.empty()) {
    expiry_timer_->start(timeout_);
  }
  waiters_.push_back({.on_result = std::move(on_result),
                      .sequence = started_sequence_ + 1,
                      .deadline = reactor_.get_time() + timeout_});
  start_confirmation();
  check_invariants();
}

void CatalogConfirmer::start_confirmation() {
  if (waiters_.empty() || std::exchange(is_in_flight_, true)) {
    return;
  }
  ++started_sequence_;
  auto on_done = [&reactor = reactor_, weak_self = std::weak_ptr(self_)](const Status& status) {
    reactor.post([weak_self, is_confirmed = status.ok()] {
      if (const auto self = weak_self.lock()) {
        (*self)->finish_confirmation(is_confirmed);
      }
    });
  };
  options_.control_reactor->post(
      [source = options_.catalog_source, on_done] { source->confirm_config(on_done); });
}

void CatalogConfirmer::finish_confirmation(bool is_confirmed) {
  while (is_confirmed && !waiters_.empty() && waiters_.front().sequence <= started_sequence_) {
    complete_first_waiter(true);
  }
  is_in_flight_ = false;
  start_confirmation();
  check_invariants();
}

void CatalogConfirmer::expire_waiters(TimePoint now) {
  while (!waiters_.empty() && waiters_.front().deadline <= now) {
    complete_first_waiter(false);
  }
  if (!waiters_.empty()) {
    expiry_timer_->start(waiters_.front().deadline - now);
  }
}

void CatalogConfirmer::complete_first_waiter(bool is_confirmed) {
  Callback<void(bool)> on_result = std::move(waiters_.front().on_result);
  waiters_.pop_front();
  on_result(is_confirmed);
}

void CatalogConfirmer::check_invariants() const {
  DCHECK(waiters_.empty() || (is_in_flight_ && expiry_timer_->is_pending()));
}

}  // namespace dyad
