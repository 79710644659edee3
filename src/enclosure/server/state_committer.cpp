#include "enclosure/server/state_committer.h"

#include "common/base/check.h"
#include "common/base/log.h"

namespace dyad::enclosure {
namespace {

constexpr Duration commit_retry_delay = 100ms;

}  // namespace

StateCommitter::StateCommitter(Reactor& reactor, ReservationStore& store, StoredState state)
    : reactor_(reactor),
      store_(store),
      state_(std::move(state)),
      cache_registry_(state_.caches),
      start_call_(reactor.create_deferred_call([this] { start_commit(); })),
      retry_timer_(reactor.create_timer([this] { submit_update(); })) {}

void StateCommitter::commit_transaction(ReservationTransaction transaction,
                                        Callback<void()> on_durable) {
  CHECK(!next_transaction_ && transaction.expected_generation == state_.table.generation);
  next_transaction_ = std::move(transaction);
  commit_pending_changes(std::move(on_durable));
}

void StateCommitter::commit_markers(MarkerBatch batch, Callback<void(MarkerBatch)> on_durable) {
  next_markers_.push_back({std::move(batch), std::move(on_durable)});
  start_call_->schedule();
}

void StateCommitter::commit_pending_changes(Callback<void()> on_durable) {
  next_callbacks_.push_back(std::move(on_durable));
  start_call_->schedule();
}

void StateCommitter::start_commit() {
  if (update_ || (next_callbacks_.empty() && next_markers_.empty())) {
    return;
  }
  update_ = std::make_shared<StateUpdate>();
  callbacks_ = std::exchange(next_callbacks_, {});
  for (MarkerRequest& request : std::exchange(next_markers_, {})) {
    for (MarkerUpdate& marker_update : request.batch) {
      marker_update.status = add_marker(marker_update.command, *update_);
    }
    callbacks_.emplace_back(
        [request = std::move(request)]() mutable { request.on_durable(std::move(request.batch)); });
  }
  if (next_transaction_) {
    add_transaction(*std::exchange(next_transaction_, std::nullopt), *update_);
  }
  cache_registry_.take_changes(*update_);
  submit_update();
}

DriveStatus StateCommitter::add_marker(const CommandHeader& command, StateUpdate& update) const {
  const auto entry = state_.table.reservations.find(command.volume_id);
  if (entry == state_.table.reservations.end() || entry->second.epoch != command.epoch) {
    return DriveStatus::fenced;
  }
  uint64_t& marker =
      update.markers.try_emplace(command.volume_id, entry->second.marker).first->second;
  marker = std::max(marker, command.marker);
  return DriveStatus::ok;
}

void StateCommitter::add_transaction(ReservationTransaction transaction,
                                     StateUpdate& update) const {
  for (const auto& [volume_id, reservation] : transaction.updates) {
    if (!state_.table.reservations.contains(volume_id)) {
      update.markers[volume_id] = reservation.marker;
    }
  }
  update.generation = state_.table.generation + 1;
  update.reservations = std::move(transaction.updates);
  update.removed_volumes = std::move(transaction.removals);
}

void StateCommitter::submit_update() {
  store_.commit_update(update_, reactor_, [this](const Status& status) { finish_commit(status); });
}

void StateCommitter::finish_commit(const Status& status) {
  const bool was_retrying = std::exchange(is_retrying_, !status.ok());
  if (!status.ok()) {
    if (!was_retrying) {
      log_error("retrying a failed commit of the reservation table: {}", get_message(status));
    }
    retry_timer_->start(commit_retry_delay);
    return;
  }
  if (was_retrying) {
    log_info("the retried commit of the reservation table succeeded");
  }
  apply_update(*std::exchange(update_, nullptr), state_);
  for (Callback<void()>& callback : std::exchange(callbacks_, {})) {
    callback();
  }
  start_call_->schedule();
}

}  // namespace dyad::enclosure
