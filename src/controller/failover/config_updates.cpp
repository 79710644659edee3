#include "controller/failover/config_updates.h"

#include "common/base/check.h"

namespace dyad {

std::optional<ConfigUpdates::Update> ConfigUpdates::take_update() {
  DEBUG_ONLY(check_invariants());
  if (queued_.empty()) {
    return std::nullopt;
  }
  Update update = std::move(queued_.front());
  queued_.pop_front();
  return update;
}

void ConfigUpdates::record_outcome(Update update, const Status& status, uint64_t generation) {
  if (status.ok()) {
    update.generation = generation;
    stored_.push_back(std::move(update));
  } else if (absl::IsAborted(status)) {
    queued_.push_front(std::move(update));
  } else if (absl::IsInvalidArgument(status)) {
    update.on_done(status);
  } else {
    update.on_done(make_error(StatusCode::kUnknown,
                              "the change may or may not have been stored: {}",
                              get_message(status)));
  }
}

void ConfigUpdates::complete_through(uint64_t applied_generation) {
  for (; !stored_.empty() && stored_.front().generation <= applied_generation;
       stored_.pop_front()) {
    stored_.front().on_done({});
  }
}

void ConfigUpdates::refuse_queued_updates(const Status& cause) {
  for (Update& update : std::exchange(queued_, {})) {
    update.on_done(cause);
  }
}

void ConfigUpdates::check_invariants() const {
  DCHECK(std::ranges::is_sorted(stored_, {}, &Update::generation));
}

}  // namespace dyad
