#include "controller/failover/state_store.h"

#include <algorithm>

#include "common/base/check.h"

namespace dyad {
namespace {

// Only a conversion's switch gives a holder the next epoch.
bool has_switched_layout(const Reservation& before, const Reservation& after) {
  return after.holder_boot_id == before.holder_boot_id && after.epoch == before.epoch + 1;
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
  co_return co_await receive_table(std::move(update), state_);
}

Task<Status> StateStore::commit_transaction(const ReservationTransaction& transaction) {
  std::optional<SecretSealer> sealer;  // It keeps the keys of a result only once that is stored.
  if (transaction.updates.contains(system_volume_id)) {
    sealer = sealer_;
  }
  const auto result = check_transaction_result(state_, transaction, sealer ? *sealer : sealer_);
  if (!result.ok()) {
    co_return result.status();
  }
  for (const auto& [volume_id, reservation] : transaction.updates) {
    if (reservation.holder_boot_id != boot_id_) {
      released_volume_ids_.push_back(volume_id);
    }
  }
  std::ranges::sort(released_volume_ids_);
  auto update = co_await await_callback<StatusOr<TableUpdate>>(
      [&](auto on_reply) { client_.commit_changes(transaction, on_reply); });
  if (update.ok() && sealer) {
    sealer_ = *std::move(sealer);
  }
  co_return co_await receive_table(std::move(update), *result ? **result : state_);
}

Task<Status> StateStore::receive_table(StatusOr<TableUpdate> update, const ArrayState& previous) {
  is_outcome_unknown_ = !update.ok();
  if (!update.ok()) {
    co_return update.status();
  }
  if (const Status status = adopt_table(*std::move(update), previous); !status.ok()) {
    on_fatal_error_(status);
    co_await std::suspend_always();
  }
  co_return Status();
}

Status StateStore::adopt_table(TableUpdate update, const ArrayState& previous) {
  RETURN_IF_ERROR(check_volumes_kept(update.table.reservations));
  const bool changes_only_ownership =
      update.is_delta && update.markers.size() == table_.reservations.size() &&
      is_ownership_change(state_, update.table.reservations, update.record_changes);
  std::vector<VolumeId> updated_ids;
  updated_ids.reserve(update.table.reservations.size());
  for (const auto& [id, reservation] : update.table.reservations) {
    updated_ids.push_back(id);
  }
  RETURN_IF_ERROR(apply_table_update(std::move(update), table_));
  RETURN_IF_ERROR(changes_only_ownership ? apply_ownership_change(table_, updated_ids, state_)
                                         : replace_state(previous));
  if (const std::optional<VolumeId> volume_id = find_volume_without_partition(state_, boot_id_)) {
    return make_error(StatusCode::kAborted, "fenced: this boot lost the partition of volume {}",
                      *volume_id);
  }
  released_volume_ids_.clear();
  DEBUG_ONLY(check_invariants());
  return {};
}

Status StateStore::check_volumes_kept(const std::map<VolumeId, Reservation>& updates) const {
  for (const auto& [volume_id, reservation] : updates) {
    const auto volume = state_.volumes.find(volume_id);
    if (volume != state_.volumes.end() && volume->second.is_held_by(boot_id_) &&
        volume->second.reservation.epoch != reservation.epoch &&
        !has_switched_layout(volume->second.reservation, reservation) &&
        !std::ranges::binary_search(released_volume_ids_, volume_id)) {
      return make_error(StatusCode::kAborted, "fenced: the partner took over volume {} at epoch {}",
                        volume_id, reservation.epoch);
    }
  }
  return {};
}

Status StateStore::replace_state(const ArrayState& previous) {
  ASSIGN_OR_RETURN(ArrayState state,
                   decode_array_state(table_, readable_levels_, previous, sealer_));
  if (state_.config != nullptr && state_.holds_pool_half(boot_id_) &&
      state.config->has_journal_pool() && !state.holds_pool_half(boot_id_)) {
    return make_error(StatusCode::kAborted, "fenced: this boot lost its half of the journal pool");
  }
  if (state_.config != nullptr &&
      is_format_readable() != readable_levels_.contains(state.config->format_level())) {
    return make_error(StatusCode::kAborted, "the format level changed to {}",
                      state.config->format_level());
  }
  state_ = std::move(state);
  return {};
}

void StateStore::check_invariants() const {
  if (state_.config == nullptr || !is_format_readable()) {
    return;
  }
  DCHECK_GT(state_.generation, 0U);
  DCHECK_LE(std::ssize(state_.volumes), count_stored_volumes(*state_.config));
  for (const auto& [volume_id, volume] : state_.volumes) {
    DCHECK(volume.reservation == table_.reservations.at(volume_id));
    DCHECK_LE(volume.record.get_established_epoch(), volume.reservation.epoch);
  }
}

}  // namespace dyad
