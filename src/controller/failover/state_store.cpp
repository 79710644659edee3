#include "controller/failover/state_store.h"

#include "common/base/check.h"

namespace dyad {
namespace {

// Only a conversion's switch gives a holder the next epoch.
bool has_switched_layout(const VolumeState& before, const VolumeState& after) {
  return after.is_held_by(before.reservation.holder_boot_id) &&
         after.reservation.epoch == before.reservation.epoch + 1;
}

}  // namespace

StateStore::StateStore(Reactor& reactor, const EnclosureAccess& access,
                       VersionRange readable_levels, Callback<void(Status)> on_fatal_error)
    : reactor_(reactor),
      sealer_(access.secret),
      client_(reactor, access),
      boot_id_(access.boot_id),
      readable_levels_(readable_levels),
      on_fatal_error_(std::move(on_fatal_error)) {}

Status StateStore::seal_secrets(wire::ArrayConfig& config) {
  return sealer_.seal_secrets(config, [&](MutableBytes output) { reactor_.fill_random(output); });
}

Task<Status> StateStore::refresh_state() {
  announced_generation_ = 0;
  auto update = co_await await_callback<StatusOr<TableUpdate>>(
      [&](auto on_reply) { client_.read_changes(table_.generation, on_reply); });
  co_return co_await receive_table(std::move(update));
}

Task<Status> StateStore::commit_transaction(const ReservationTransaction& transaction) {
  if (const Status status = check_transaction_result(state_, transaction, sealer_); !status.ok()) {
    co_return status;
  }
  for (const auto& [volume_id, reservation] : transaction.updates) {
    if (reservation.holder_boot_id != boot_id_) {
      released_volume_ids_.insert(volume_id);
    }
  }
  auto update = co_await await_callback<StatusOr<TableUpdate>>(
      [&](auto on_reply) { client_.commit_changes(transaction, on_reply); });
  co_return co_await receive_table(std::move(update));
}

Task<Status> StateStore::receive_table(StatusOr<TableUpdate> update) {
  is_outcome_unknown_ = !update.ok();
  if (!update.ok()) {
    co_return update.status();
  }
  if (const Status status = adopt_table(*std::move(update)); !status.ok()) {
    on_fatal_error_(status);
    co_await std::suspend_always();
  }
  co_return Status();
}

Status StateStore::adopt_table(TableUpdate update) {
  RETURN_IF_ERROR(apply_table_update(std::move(update), table_));
  ASSIGN_OR_RETURN(ArrayState state, decode_array_state(table_, readable_levels_, state_, sealer_));
  for (const auto& [volume_id, volume] : state.volumes) {
    const auto previous = state_.volumes.find(volume_id);
    if (previous != state_.volumes.end() && previous->second.is_held_by(boot_id_) &&
        previous->second.reservation.epoch != volume.reservation.epoch &&
        !has_switched_layout(previous->second, volume) &&
        !released_volume_ids_.contains(volume_id)) {
      return make_error(StatusCode::kAborted, "fenced: the partner took over volume {} at epoch {}",
                        volume_id, volume.reservation.epoch);
    }
  }
  if (const std::optional<VolumeId> volume_id = find_volume_without_partition(state, boot_id_)) {
    return make_error(StatusCode::kAborted, "fenced: this boot lost the partition of volume {}",
                      *volume_id);
  }
  if (state_.config != nullptr && state_.holds_pool_half(boot_id_) &&
      state.config->has_journal_pool() && !state.holds_pool_half(boot_id_)) {
    return make_error(StatusCode::kAborted, "fenced: this boot lost its half of the journal pool");
  }
  if (state_.config != nullptr &&
      is_format_readable() != readable_levels_.contains(state.config->format_level())) {
    return make_error(StatusCode::kAborted, "the format level changed to {}",
                      state.config->format_level());
  }
  released_volume_ids_.clear();
  state_ = std::move(state);
  DEBUG_ONLY(check_invariants());
  return {};
}

void StateStore::check_invariants() const {
  if (state_.config == nullptr || !is_format_readable()) {
    return;
  }
  DCHECK_GT(state_.generation, 0U);
  DCHECK_LE(std::ssize(state_.volumes), count_stored_volumes(*state_.config));
  for (const auto& [volume_id, volume] : state_.volumes) {
    DCHECK_LE(volume.record.get_established_epoch(), volume.reservation.epoch);
  }
}

}  // namespace dyad
