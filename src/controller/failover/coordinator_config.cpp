// When a change of the configuration is complete (safety rule 10), and when this controller's copy
// is current (safety rule 15).
#include "controller/failover/coordinator.h"

#include "common/config/host_edits.h"

namespace dyad {
namespace {

constexpr Duration confirmation_timeout = 1s;

}  // namespace

void Coordinator::update_array(ArrayMutation mutation, Callback<void(Status)> on_done) {
  config_updates_.enqueue_update({.mutation = std::move(mutation), .on_done = std::move(on_done)});
  wake_loop();
}

void Coordinator::update_versions(VersionUpdate update, TimePoint deadline,
                                  Callback<void(Status)> on_done) {
  if (version_updates_) {
    version_updates_->start_update(std::move(update), deadline, std::move(on_done));
  } else {
    update_array(std::move(update.mutation), std::move(on_done));
  }
}

void Coordinator::start_snapshot_services() {
  const EnclosureAccess& access = options_.shard_options.access;
  version_exchange_.emplace(reactor_, *shards_);
  version_updates_.emplace(reactor_, *this, store_, *version_exchange_, access);
  snapshot_worker_.emplace(SnapshotWorker::Services{
      .reactor = reactor_,
      .control_plane = *this,
      .store = store_,
      .clock = retention_clock_,
      .exchange = *version_exchange_,
      .updates = *version_updates_,
      .should_yield = [this,
                       &access] { return access.slot == Slot::b && get_session() != nullptr; },
      .get_unix_time = options_.get_unix_time});
}

void Coordinator::update_records(RecordMutation mutation, Callback<void(Status)> on_done) {
  config_updates_.enqueue_update({.mutation = std::move(mutation), .on_done = std::move(on_done)});
  wake_loop();
}

void Coordinator::release_unit(VolumeId volume_id, const UnitReservation& reservation,
                               Callback<void()> on_done) {
  update_config(
      [volume_id, reservation](const ArrayView&, wire::ArrayConfig& config) {
        return release_unit_reservation(config, volume_id, reservation);
      },
      [on_done = std::move(on_done)](const Status&) mutable { on_done(); });
}

// The periodic heartbeat also answers the request, in case the partner is slow.
void Coordinator::confirm_config(Callback<void(Status)> on_done) {
  confirmations_.add_request(std::move(on_done), reactor_.get_time() + confirmation_timeout);
  if (MirrorSession* session = get_session(); session != nullptr && session->is_open()) {
    session->probe_generation(
        std::bind_front(&Coordinator::record_round_trip, this, confirmations_.get_last_sequence()));
  } else {
    heartbeats_.probe_mailbox();
  }
}

void Coordinator::record_round_trip(uint64_t sequence, uint64_t generation) {
  confirmations_.record_round_trip(sequence, generation);
  confirmations_.complete_through(get_access_generation());
}

void Coordinator::expire_confirmations() {
  const bool can_confirm =
      detector_.is_enclosure_reachable() || (get_session() != nullptr && get_session()->is_open());
  confirmations_.expire_requests(can_confirm ? reactor_.get_time() : TimePoint::max());
  confirmations_.check_invariants();
}

// A transaction that changes only ownership needs no new catalog for this.
void Coordinator::advance_access_generation() {
  const ArrayState& state = store_.get_state();
  if (front_end_ == nullptr || announcements_.cataloged.config == state.config) {
    set_access_generation(state.generation);
    confirmations_.complete_through(state.generation);
  }
}

// An owner outside the session reports its progress through its mailbox.
void Coordinator::complete_config_updates() {
  if (!config_updates_.get_oldest_stored_generation() || !list_volumes_to_fence().empty()) {
    return;
  }
  uint64_t generation = get_common_generation();
  const BootId partner_boot_id = detector_.get_live_partner_boot_id();
  const auto is_held_by_partner = [&](const auto& entry) {
    return entry.second.is_held_by(partner_boot_id);
  };
  if (is_outside_session(partner_boot_id) &&
      std::ranges::any_of(store_.get_state().volumes, is_held_by_partner)) {
    generation = std::min(generation, heartbeats_.get_partner_report().applied_generation());
  }
  config_updates_.complete_through(generation);
}

// Returns the volumes that a stored update has changed, and whose owner has no heartbeat. That
// owner may only be paused.
std::set<VolumeId> Coordinator::list_volumes_to_fence() const {
  std::set<VolumeId> volume_ids;
  const std::optional<uint64_t> generation = config_updates_.get_oldest_stored_generation();
  if (!generation) {
    return volume_ids;
  }
  for (const auto& [volume_id, volume] : store_.get_state().volumes) {
    const BootId holder = volume.reservation.holder_boot_id;
    if (is_outside_session(holder) && holder != detector_.get_live_partner_boot_id() &&
        revocations_.has_changed_since(volume_id, *generation)) {
      volume_ids.insert(volume_id);
    }
  }
  return volume_ids;
}

bool Coordinator::is_outside_session(BootId boot_id) const {
  return boot_id != 0 && boot_id != options_.shard_options.access.boot_id &&
         (get_session() == nullptr || boot_id != get_session()->get_peer().boot_id);
}

}  // namespace dyad
