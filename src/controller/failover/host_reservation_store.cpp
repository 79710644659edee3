#include "controller/failover/host_reservation_store.h"

#include "common/base/check.h"
#include "common/config/volume_edits.h"

namespace dyad {
namespace {

// Leaves the upgrade's state machine a moment in which both controllers have the same generation.
constexpr Duration transaction_interval = 1ms;
constexpr Duration retry_delay = 10ms;

IoStatus apply_change(const ArrayView& view, wire::ArrayConfig& config,
                      const ReservationChange& change, const Revocations& revocations) {
  auto& volumes = *config.mutable_volumes();
  const auto volume = std::find_if(volumes.begin(), volumes.end(), [&](const auto& candidate) {
    return candidate.id() == change.volume_id;
  });
  if (volume == volumes.end() || view.volumes.at(change.volume_id).epoch != change.epoch) {
    return IoStatus::busy;
  }
  if (volume->host_reservations() == change.new_state) {
    return IoStatus::ok;  // An attempt whose reply was lost has stored it.
  }
  if (revocations.is_revoked(change.initiator, change.access_generation)) {
    return IoStatus::revoked;
  }
  if (volume->host_reservations() != change.expected_state) {
    return IoStatus::busy;  // An administrator has cleared the reservations.
  }
  if (!has_feature(config.format_level(), Feature::host_reservations)) {
    return IoStatus::unsupported;
  }
  volume->set_host_reservations(change.new_state);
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
  if (!batch_.empty()) {
    control_plane_.update_config(
        [this](const ArrayView& view, wire::ArrayConfig& config) {
          return apply_batch(view, config);
        },
        [this](const Status& status) { finish_transaction(status); });
  }
}

Status HostReservationStore::apply_batch(const ArrayView& view, wire::ArrayConfig& config) {
  for (Entry& entry : batch_) {
    entry.status = apply_change(view, config, entry.change,
                                revocations_.get_revocations(entry.change.volume_id));
  }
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
