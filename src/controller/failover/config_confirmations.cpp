#include "controller/failover/config_confirmations.h"

#include "common/base/check.h"

namespace dyad {

void ConfigConfirmations::add_request(Callback<void(Status)> on_done, TimePoint deadline) {
  requests_.push_back(
      {.on_done = std::move(on_done), .sequence = ++last_sequence_, .deadline = deadline});
}

void ConfigConfirmations::record_round_trip(uint64_t sequence, uint64_t generation) {
  while (answered_count_ < requests_.size() && requests_[answered_count_].sequence <= sequence) {
    requests_[answered_count_++].generation = generation;
  }
}

void ConfigConfirmations::complete_through(uint64_t applied_generation) {
  while (answered_count_ > 0 && requests_.front().generation <= applied_generation) {
    complete_first_request({});
  }
}

void ConfigConfirmations::expire_requests(TimePoint time) {
  while (!requests_.empty() && requests_.front().deadline <= time) {
    complete_first_request(make_error(
        StatusCode::kUnavailable,
        "neither the enclosure nor the partner confirms this controller's configuration"));
  }
}

void ConfigConfirmations::complete_first_request(const Status& status) {
  Callback<void(Status)> on_done = std::move(requests_.front().on_done);
  requests_.pop_front();
  answered_count_ -= answered_count_ > 0 ? 1 : 0;
  on_done(status);
}

void ConfigConfirmations::check_invariants() const {
  DCHECK_LE(answered_count_, requests_.size());
  DCHECK(requests_.empty() || requests_.back().sequence == last_sequence_);
}

}  // namespace dyad
