#include "controller/failover/host_reservation_store.h"

#include <functional>

#include "common/base/check.h"
#include "common/config/feature_use.h"
#include "common/config/record_fields.h"
#include "common/config/volume_edits.h"

namespace dyad {
namespace {

// Leaves the upgrade's state machine a moment in which both controllers have the same generation.
constexpr Duration transaction_interval = 1ms;
constexpr Duration retry_delay = 10ms;

// `state` is the volume's. It becomes the new state if the change applies.
IoStatus apply_change(const wire::ArrayConfig& config, const ReservationChange& change,
                      const Revocations& revocations, std::string& state) {
  if (state == change.new_state) {
    return IoStatus::ok;  // An attempt whose reply was lost has stored it.
  }
  if (revocations.is_revoked(change.initiator, change.access_generation)) {
    return IoStatus::revoked;
  }
  if (state != change.expected_state) {
    return IoStatus::busy;  // An administrator has cleared the reservations.
  }
  if (!has_feature(config.format_level(), Feature::host_reservations) ||
      (!has_feature(get_usable_format_level(config), Feature::unit_reservations) &&
       decode_host_reservations(view_bytes(change.new_state))->unit_reservation)) {
    return IoStatus::unsupported;
  }
  state = change.new_state;
  return IoStatus::ok;
}

}  // namespace

HostReservationStore::HostReservationStore(Reactor& reactor, ControlPlane& control_plane,
                                           const RevocationTracker& revocations)
    : control_plane_(control_plane),
      revocations_(revocations),
      pause_timer_(reactor.create_timer([this] { start_transaction(); })) {}

void HostReservationStore::enqueue_change(ReservationChange change) {
  queued_.push_back(std::move(change));
  if (batch_.empty() && !pause_timer_->is_pending()) {
    start_transaction();
  }
}

void HostReservationStore::start_transaction() {
  for (ReservationChange& change : std::exchange(queued_, {})) {
    batch_.push_back({.change = std::move(change)});
  }
  if (batch_.empty()) {
    return;
  }
  auto on_done = std::bind_front(&HostReservationStore::finish_transaction, this);
  if (uses_records_) {
    control_plane_.update_records(std::bind_front(&HostReservationStore::edit_records, this),
                                  on_done);
  } else {
    control_plane_.update_config(std::bind_front(&HostReservationStore::edit_config, this),
                                 on_done);
  }
}

void HostReservationStore::apply_batch(const ArrayView& view, StateStorer store_state) {
  const auto& volumes = view.config->volumes();
  std::map<int, std::string> states;  // By index in `volumes`.
  for (auto& [change, status] : batch_) {
    const auto volume = std::ranges::find(volumes, change.volume_id, &wire::VolumeConfig::id);
    if (volume == volumes.end() || view.volumes.at(change.volume_id).epoch != change.epoch) {
      status = IoStatus::busy;
      continue;
    }
    const auto index = static_cast<int>(volume - volumes.begin());
    status = apply_change(*view.config, change, revocations_.get_revocations(change.volume_id),
                          states.try_emplace(index, volume->host_reservations()).first->second);
  }
  for (const auto& [index, state] : states) {
    if (state != volumes[index].host_reservations()) {
      store_state(index, state);
    }
  }
}

// This works at every format level.
Status HostReservationStore::edit_config(const ArrayView& view, wire::ArrayConfig& config) {
  uses_records_ = has_feature(config.format_level(), Feature::store);
  apply_batch(view, [&](int volume_index, const std::string& state) {
    config.mutable_volumes(volume_index)->set_host_reservations(state);
  });
  return {};
}

Status HostReservationStore::edit_records(const ArrayView& view, RecordEditor& records) {
  uses_records_ = has_feature(view.config->format_level(), Feature::store);
  if (!uses_records_) {
    return absl::UnavailableError("the format level has fallen");
  }
  apply_batch(view, [&](int volume_index, const std::string& state) {
    set_host_reservations(records, view.config->volumes(volume_index).id(), state);
  });
  return {};
}

// Only a later transaction that succeeds shows that one with an unknown outcome can no longer land.
void HostReservationStore::finish_transaction(const Status& status) {
  if (absl::IsUnknown(status) || absl::IsUnavailable(status)) {
    pause_timer_->start(retry_delay);
    return;
  }
  for (Entry& entry : std::exchange(batch_, {})) {
    entry.change.on_done(status.ok() ? entry.status : IoStatus::busy);
  }
  pause_timer_->start(transaction_interval);
  DEBUG_ONLY(check_invariants());
}

void HostReservationStore::check_invariants() const {
  // A queued change always has a transaction or a timer that will start it.
  DCHECK(queued_.empty() || !batch_.empty() || pause_timer_->is_pending());
}

}  // namespace dyad
