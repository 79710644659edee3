#include "controller/failover/volume_planner.h"

#include "common/base/check.h"
#include "common/config/volume_edits.h"
#include "controller/failover/data_loss.h"
#include "controller/failover/pool_transition.h"

namespace dyad {
namespace {

Reservation encode_reservation(VolumeState volume) {
  volume.reservation.value = encode_recovery_record(volume.record);
  return std::move(volume.reservation);
}

void begin_epoch(VolumeState& volume, Lsn last_lsn) {
  volume.record.begin_epoch(volume.reservation.epoch, last_lsn + 1, volume.get_checkpoint_lsn());
}

// The owner's cache is listed first. The caches stay listed in `solo`, so that a dead partner
// remains eligible (safety rule 6).
void list_session_caches(VolumeState& volume, const Observations& self) {
  volume.record.cache_ids = {self.cache_id, self.session->cache_id};
  if (!volume.is_held_by(self.boot_id)) {
    std::ranges::reverse(volume.record.cache_ids);
  }
  volume.record.session_id = self.session->session_id;
}

bool can_start_mirrored(const wire::ArrayConfig& config, const Observations& self) {
  return self.session && std::ranges::none_of(config.slots(), &wire::SlotConfig::drained);
}

// A takeover from `journaled` relies on the cache alone. One from `solo` replays the journal.
void require_replay(VolumeState& volume) {
  if (volume.record.mode == VolumeMode::journaled) {
    volume.record.mode = VolumeMode::solo;
  }
}

// Returns whether the cache lacks records that the journal lacks too, as a copy from just before an
// eviction does. A recovery with data loss skips LSNs: it lists one cache twice, and its gap can
// outlast the next cutover. After any later takeover, a replay may have freed the cache's last
// records, because records that are only in the journal superseded them.
bool ends_before_journal(const VolumeState& volume, const VolumeProgress& progress) {
  constexpr Lsn max_log_record_count = UINT32_MAX;
  const RecoveryRecord& record = volume.record;
  const Lsn missing_record_count = subtract_saturating(
      record.journal_start_lsn - 1, std::max(progress.last_lsn, volume.get_checkpoint_lsn()));
  const bool is_evicting_epoch =
      volume.is_established() && record.epoch_starts.back().first_lsn < record.journal_start_lsn;
  return record.mode == VolumeMode::solo && is_evicting_epoch &&
         record.cache_ids[0] != record.cache_ids[1] && missing_record_count > 0 &&
         missing_record_count <= max_log_record_count;
}

}  // namespace

VolumePlanner::VolumePlanner(const ArrayState& state, const Observations& observations)
    : state_(state), self_(observations), paired_mode_(choose_paired_mode(state, observations)) {
  for (const auto& [volume_id, volume] : state.volumes) {
    if (volume.is_held_by(self_.boot_id) && has_lost_partner(volume)) {
      lost_session_id_ = volume.record.session_id;
    }
  }
}

std::optional<Transition::Step> VolumePlanner::choose_step(const VolumeState& volume) const {
  if (!volume.is_held_by(self_.boot_id)) {
    return should_take_over(volume) ? choose_takeover_step(volume) : std::nullopt;
  }
  if (has_lost_partner(volume)) {
    return Transition::evicted;
  }
  const VolumeProgress& progress = get_progress(volume);
  switch (progress.milestone) {
    case Milestone::recovered:
      return Transition::recovered;
    case Milestone::salvaged:
      return Transition::salvaged;
    case Milestone::recovery_failed:
      return Transition::released;
    case Milestone::in_sync:
      return self_.session && !self_.is_partner_drained ? std::optional(Transition::cut_over)
                                                        : std::nullopt;
    case Milestone::drained:
      return Transition::handed_over;
    case Milestone::journaling:
      return Transition::journaling_began;
    case Milestone::copied:  // See conversion_transition.h.
    case Milestone::none:
      break;
  }
  if (volume.is_established() && volume.record.mode == VolumeMode::journaled &&
      paired_mode_ == VolumeMode::mirrored) {
    return Transition::journaling_ended;
  }
  if (progress.can_enable_home_map && !volume.record.has_home_map) {
    return Transition::home_map_enabled;
  }
  return std::nullopt;
}

std::optional<Transition::Step> VolumePlanner::choose_takeover_step(
    const VolumeState& volume) const {
  const VolumeProgress& progress = get_progress(volume);
  if (self_.unverified_volume_ids.contains(progress.volume_id)) {
    return std::nullopt;
  }
  if (is_eligible(volume, progress) || has_data_loss_consent(volume, self_.cache_id)) {
    return Transition::fenced;
  }
  return self_.volume_ids_to_fence.contains(progress.volume_id)
             ? std::optional(Transition::released)
             : std::nullopt;
}

void VolumePlanner::add_step(Transition::Step step, const VolumeState& volume,
                             Transition& transition) const {
  transition.transaction.updates[volume.config->id()] =
      encode_reservation(apply_step(step, volume));
  ++transition.volume_counts[step];
  if (!volume.is_held_by(self_.boot_id)) {
    revoke_pool_half(state_, volume.reservation.holder_boot_id, transition);
  }
}

VolumeState VolumePlanner::apply_step(Transition::Step step, VolumeState volume) const {
  const VolumeProgress& progress = get_progress(volume);
  switch (step) {
    case Transition::fenced:
      if (!is_eligible(volume, progress) && has_data_loss_consent(volume, self_.cache_id)) {
        abandon_lost_records(volume, self_.cache_id);
      }
      if (!has_listed_cache(volume, progress)) {
        require_replay(volume);
      }
      change_holder(volume.reservation, self_.get_self());
      break;
    case Transition::recovered:
      change_mode(volume, VolumeMode::solo, progress);
      begin_epoch(volume, progress.last_lsn);
      break;
    case Transition::salvaged:
      abandon_damaged_journal(volume, self_.cache_id, progress.last_lsn);
      begin_epoch(volume, progress.last_lsn);
      break;
    case Transition::released:
      require_replay(volume);
      change_holder(volume.reservation, {.slot = self_.slot});
      break;
    case Transition::evicted:
      change_mode(volume, VolumeMode::solo, progress);
      break;
    case Transition::cut_over:
      list_session_caches(volume, self_);
      change_mode(volume, paired_mode_, progress);
      break;
    case Transition::journaling_began:
      change_mode(volume, VolumeMode::journaled, progress);
      break;
    case Transition::journaling_ended:
      change_mode(volume, VolumeMode::mirrored, progress);
      break;
    case Transition::home_map_enabled:
      volume.record.has_home_map = true;
      break;
    case Transition::handed_over:
      change_holder(volume.reservation, self_.get_peer());
      list_session_caches(volume, self_);
      begin_epoch(volume, progress.last_lsn);
      break;
    default:
      CHECK(false);
  }
  return volume;
}

// Only leaving `mirrored` starts a journal. In any other change the journal continues, so a
// volume that is complete on the drives stays so (safety rules 6 and 8).
void VolumePlanner::change_mode(VolumeState& volume, VolumeMode mode,
                                const VolumeProgress& progress) const {
  RecoveryRecord& record = volume.record;
  if (!record.has_journal()) {
    record.journal_start_lsn = progress.commit_lsn + 1;
    record.uses_journal_pool =
        !is_served_from_store(*volume.config) &&
        progress.is_journaling_to_pool.value_or(should_use_pool(state_, self_.boot_id));
  }
  record.mode = mode;
  record.uses_journal_pool &= record.has_journal();
}

bool VolumePlanner::has_lost_partner(const VolumeState& volume) const {
  return volume.is_mirrored_in(volume.record.session_id) &&
         volume.record.session_id != self_.get_session_id();
}

bool VolumePlanner::should_take_over(const VolumeState& volume) const {
  // While a link to the holder is open, it confirms the holder's reads (safety rule 5).
  if (self_.session && volume.is_held_by(self_.session->boot_id)) {
    return false;
  }
  // The winner of a lost session takes all of it, without waiting to learn why it was lost.
  return self_.is_holder_dead(volume.reservation) || volume.is_mirrored_in(lost_session_id_);
}

bool VolumePlanner::has_listed_cache(const VolumeState& volume,
                                     const VolumeProgress& progress) const {
  return volume.record.lists_cache(self_.cache_id) && !progress.is_cache_damaged &&
         !ends_before_journal(volume, progress);
}

// Safety rule 6.
bool VolumePlanner::is_eligible(const VolumeState& volume, const VolumeProgress& progress) const {
  return (has_listed_cache(volume, progress) ||
          volume.record.is_complete_on_drives(volume.get_checkpoint_lsn())) &&
         !self_.unrecoverable_volume_ids.contains(progress.volume_id);
}

Holder choose_first_holder(const wire::ArrayConfig& config, Slot preferred_slot,
                           const Observations& self) {
  return can_start_mirrored(config, self) && get_target_slot(config, preferred_slot) != self.slot
             ? self.get_peer()
             : self.get_self();
}

Reservation make_volume_reservation(const ArrayState& state, const wire::ArrayConfig& config,
                                    const wire::VolumeConfig& volume_config,
                                    const Observations& self, Holder holder, Lsn initial_lsn) {
  VolumeState volume{
      .reservation = {.extents = list_volume_extents(volume_config), .marker = initial_lsn},
      .record = {.journal_start_lsn = initial_lsn + 1}};
  volume.record.has_home_map =
      !volume_config.metadata_extents().empty() && !volume_config.predates_map();
  change_holder(volume.reservation, holder);
  if (can_start_mirrored(config, self) &&
      (volume.is_held_by(self.boot_id) || volume.is_held_by(self.session->boot_id))) {
    list_session_caches(volume, self);
    volume.record.mode = choose_paired_mode(state, self);
  }
  volume.record.uses_journal_pool = volume.record.has_journal() && !is_in_store(volume_config) &&
                                    should_use_pool(state, holder.boot_id);
  begin_epoch(volume, initial_lsn);
  return encode_reservation(std::move(volume));
}

}  // namespace dyad
