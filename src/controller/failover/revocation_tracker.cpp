#include "controller/failover/revocation_tracker.h"

#include "common/config/host_edits.h"
#include "common/config/snapshot_rules.h"
#include "common/config/volume_edits.h"

namespace dyad {
namespace {

void revoke_preempted_nexuses(const HostReservations& before, const HostReservations& after,
                              uint64_t generation, Revocations& revocations) {
  for (const Registration& registration : before.registrations) {
    const InitiatorId& initiator = registration.initiator;
    const bool has_unregistered_itself =
        after.last_initiator == initiator && after.last_action != ReservationAction::preempt;
    if (after.find_registration(initiator) == nullptr && !has_unregistered_itself) {
      revocations.revoke_host(initiator.host_id, initiator.port_id, generation);
    }
  }
}

}  // namespace

struct RevocationTracker::HostChange {
  const wire::HostConfig* before = nullptr;
  const wire::HostConfig* after = nullptr;  // Null if the initiator was removed or renamed.
};

void RevocationTracker::update_state(const ArrayState& state) {
  std::erase_if(volumes_, [&](const auto& entry) { return !state.volumes.contains(entry.first); });
  // Undoing a revocation does not restore the configuration: it has a later audit entry,
  // reservation generation or reset_count, or the system volume has a later epoch.
  const bool has_new_config = state.config != config_;
  const bool has_skipped_configs = has_new_config && state.generation > generation_ + 1;
  const std::vector<HostChange> host_changes = list_host_changes(*state.config);

  for (const auto& [volume_id, volume] : state.volumes) {
    TrackedVolume& tracked = volumes_[volume_id];
    const Epoch owned_epoch = volume.is_held_by(boot_id_) ? volume.reservation.epoch : 0;
    const SessionId session_id =
        volume.is_mirrored_in(volume.record.session_id) ? volume.record.session_id : 0;
    // No revocation completes before the owner and its partner in the session have seen it.
    const bool was_awaited = (owned_epoch != 0 && owned_epoch == tracked.owned_epoch) ||
                             (session_id != 0 && session_id == tracked.mirror_session_id);
    if (tracked.config != nullptr && has_new_config) {
      record_changes(tracked, *volume.config, host_changes, state.generation);
    }
    if (tracked.config == nullptr || (has_skipped_configs && !was_awaited)) {
      tracked.revocations.revoke_all(state.generation);
    }
    tracked.config = volume.config;
    tracked.owned_epoch = owned_epoch;
    tracked.mirror_session_id = session_id;
  }
  generation_ = state.generation;
  config_ = state.config;
  DEBUG_ONLY(check_invariants());
}

void RevocationTracker::check_invariants() const {
  DCHECK_LE(std::ssize(volumes_), count_stored_volumes(*config_));
  for (const auto& [volume_id, tracked] : volumes_) {
    DCHECK_EQ(tracked.config->id(), volume_id);
    DCHECK_LE(tracked.change_generation, generation_);
    DCHECK_LE(tracked.revocations.get_last_generation(), generation_);
    tracked.revocations.check_invariants();
  }
}

const Revocations& RevocationTracker::get_revocations(VolumeId volume_id) const {
  static const Revocations no_revocations;
  const auto entry = volumes_.find(volume_id);
  return entry != volumes_.end() ? entry->second.revocations : no_revocations;
}

bool RevocationTracker::has_changed_since(VolumeId volume_id, uint64_t generation) const {
  const auto entry = volumes_.find(volume_id);
  return entry != volumes_.end() && entry->second.change_generation >= generation;
}

// Returns the hosts that may have lost a volume, or write access to one, between config_ and
// `config`.
std::vector<RevocationTracker::HostChange> RevocationTracker::list_host_changes(
    const wire::ArrayConfig& config) const {
  std::vector<HostChange> changes;
  if (config_ == nullptr || config_.get() == &config) {
    return changes;
  }
  std::map<HostId, const wire::HostConfig*> hosts_by_id;
  for (const wire::HostConfig& host : config.hosts()) {
    hosts_by_id[host.id()] = &host;
  }
  for (const wire::HostConfig& before : config_->hosts()) {
    const wire::HostConfig* after = hosts_by_id[before.id()];
    if (after == nullptr || after->nqn() != before.nqn() ||
        (!before.iqn().empty() && after->iqn() != before.iqn())) {
      changes.push_back({.before = &before});
    } else if (after->maps_all_volumes() != before.maps_all_volumes() ||
               after->maps_all_read_only() != before.maps_all_read_only() ||
               !std::ranges::equal(after->volume_ids(), before.volume_ids()) ||
               !std::ranges::equal(after->read_only_volume_ids(), before.read_only_volume_ids())) {
      changes.push_back({.before = &before, .after = after});
    }
  }
  return changes;
}

void RevocationTracker::record_changes(TrackedVolume& tracked, const wire::VolumeConfig& config,
                                       const std::vector<HostChange>& host_changes,
                                       uint64_t generation) {
  Revocations& revocations = tracked.revocations;
  for (const auto& [before, after] : host_changes) {
    if (is_volume_mapped(*before, config.id()) &&
        (after == nullptr || !is_volume_mapped(*after, config.id()) ||
         loses_write_access(*before, *after, config.id()))) {
      revocations.revoke_host(before->id(), std::nullopt, generation);
    }
  }
  const wire::VolumeConfig& old_config = *tracked.config;
  if ((config.read_only() && !old_config.read_only()) ||
      (is_deleted(config) && !is_deleted(old_config)) ||
      config.has_import_state() != old_config.has_import_state() ||
      is_restoring(config) != is_restoring(old_config) ||
      config.restore_count() != old_config.restore_count()) {
    revocations.revoke_all(generation);
  }
  const bool has_new_reservations = config.host_reservations() != old_config.host_reservations();
  if (has_new_reservations) {
    const HostReservations before = get_host_reservations(old_config);
    const HostReservations after = get_host_reservations(config);
    revoke_preempted_nexuses(before, after, generation, revocations);
    if (after.reset_count != before.reset_count) {
      revocations.revoke_all(generation);
    }
  }
  if (has_new_reservations || revocations.get_last_generation() == generation ||
      config.size_bytes() != old_config.size_bytes() ||
      config.max_operations_per_second() != old_config.max_operations_per_second() ||
      config.max_bytes_per_second() != old_config.max_bytes_per_second()) {
    tracked.change_generation = generation;
  }
}

}  // namespace dyad
