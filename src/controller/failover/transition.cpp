#include "controller/failover/transition.h"

#include "common/base/check.h"
#include "common/config/secret_sealer.h"
#include "common/config/volume_edits.h"
#include "common/protocol/mirror_messages.h"
#include "controller/failover/data_loss.h"
#include "controller/failover/pool_transition.h"

namespace dyad {
namespace {

void add_update(Transition& transition, VolumeId volume_id, VolumeState volume) {
  volume.reservation.value = encode_recovery_record(volume.record);
  transition.transaction.updates[volume_id] = std::move(volume.reservation);
}

void change_holder(VolumeState& volume, Slot slot, BootId boot_id) {
  ++volume.reservation.epoch;
  volume.reservation.holder_slot = slot;
  volume.reservation.holder_boot_id = boot_id;
}

void begin_epoch(VolumeState& volume, Lsn last_lsn) {
  volume.record.begin_epoch(volume.reservation.epoch, last_lsn + 1, volume.get_checkpoint_lsn());
}

// The caches stay listed in `solo`, so that a dead partner remains eligible (safety rule 6).
void list_session_caches(VolumeState& volume, const Observations& observations) {
  volume.record.cache_ids = {observations.cache_id, observations.session->cache_id};
  volume.record.session_id = observations.session->session_id;
}

// Outside `solo`, the owner's cache is listed first.
void assign_to_partner(VolumeState& volume, const Observations& self) {
  change_holder(volume, get_partner(self.slot), self.session->boot_id);
  volume.record.cache_ids = {self.session->cache_id, self.cache_id};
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

class FailoverPlanner {
 public:
  FailoverPlanner(const ArrayState& state, const Observations& observations)
      : self_(observations),
        paired_mode_(choose_paired_mode(state, observations)),
        should_use_pool_(should_use_pool(state, observations.boot_id)) {
    for (const auto& [volume_id, volume] : state.volumes) {
      if (volume.is_held_by(self_.boot_id) && has_lost_partner(volume)) {
        lost_session_id_ = volume.record.session_id;
      }
    }
  }

  std::optional<Transition::Step> choose_step(const VolumeState& volume,
                                              const VolumeProgress& progress) const {
    if (!volume.is_held_by(self_.boot_id)) {
      if (!should_take_over(volume) || self_.unverified_volume_ids.contains(progress.volume_id)) {
        return std::nullopt;
      }
      if (is_eligible(volume, progress) || has_data_loss_consent(volume, self_.cache_id)) {
        return Transition::fenced;
      }
      return self_.volume_ids_to_fence.contains(progress.volume_id)
                 ? std::optional(Transition::released)
                 : std::nullopt;
    }
    if (has_lost_partner(volume)) {
      return Transition::evicted;
    }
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

  VolumeState apply_step(Transition::Step step, VolumeState volume,
                         const VolumeProgress& progress) const {
    switch (step) {
      case Transition::fenced:
        if (!is_eligible(volume, progress) && has_data_loss_consent(volume, self_.cache_id)) {
          abandon_lost_records(volume, self_.cache_id);
        }
        if (!has_listed_cache(volume, progress)) {
          require_replay(volume);
        }
        change_holder(volume, self_.slot, self_.boot_id);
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
        change_holder(volume, self_.slot, 0);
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
        assign_to_partner(volume, self_);
        begin_epoch(volume, progress.last_lsn);
        break;
      default:
        CHECK(false);
    }
    return volume;
  }

 private:
  // Only leaving `mirrored` starts a journal. In any other change the journal continues, so a
  // volume that is complete on the drives stays so (safety rules 6 and 8).
  void change_mode(VolumeState& volume, VolumeMode mode, const VolumeProgress& progress) const {
    RecoveryRecord& record = volume.record;
    if (!record.has_journal()) {
      record.journal_start_lsn = progress.commit_lsn + 1;
      record.uses_journal_pool = progress.is_journaling_to_pool.value_or(should_use_pool_);
    }
    record.mode = mode;
    record.uses_journal_pool &= record.has_journal();
  }

  bool has_lost_partner(const VolumeState& volume) const {
    return volume.is_mirrored_in(volume.record.session_id) &&
           volume.record.session_id != self_.get_session_id();
  }

  bool should_take_over(const VolumeState& volume) const {
    // While a link to the holder is open, it confirms the holder's reads (safety rule 5).
    if (self_.session && volume.is_held_by(self_.session->boot_id)) {
      return false;
    }
    const bool is_holder_dead =
        volume.is_held_by(0) || volume.reservation.holder_slot == self_.slot ||
        (self_.protected_boot_id && !volume.is_held_by(*self_.protected_boot_id));
    // The winner of a lost session takes all of it, without waiting to learn why it was lost.
    return is_holder_dead || volume.is_mirrored_in(lost_session_id_);
  }

  bool has_listed_cache(const VolumeState& volume, const VolumeProgress& progress) const {
    return volume.record.lists_cache(self_.cache_id) && !progress.is_cache_damaged &&
           !ends_before_journal(volume, progress);
  }

  // Safety rule 6.
  bool is_eligible(const VolumeState& volume, const VolumeProgress& progress) const {
    return (has_listed_cache(volume, progress) ||
            volume.record.is_complete_on_drives(volume.get_checkpoint_lsn())) &&
           !self_.unrecoverable_volume_ids.contains(progress.volume_id);
  }

  const Observations& self_;
  const VolumeMode paired_mode_;
  const bool should_use_pool_;
  SessionId lost_session_id_ = 0;
};

VolumeState create_volume(const ArrayState& state, const wire::ArrayConfig& config,
                          const wire::VolumeConfig& volume_config, const Observations& self,
                          Lsn initial_lsn) {
  VolumeState volume{.reservation = {.marker = initial_lsn},
                     .record = {.journal_start_lsn = initial_lsn + 1}};
  volume.record.has_home_map =
      !volume_config.metadata_extents().empty() && !volume_config.predates_map();
  // Two empty logs are in sync, so the volume can start where it belongs.
  const bool is_mirrored =
      self.session && std::ranges::none_of(config.slots(), &wire::SlotConfig::drained);
  const Slot slot = is_mirrored ? get_target_slot(config, volume_config) : self.slot;
  if (is_mirrored) {
    list_session_caches(volume, self);
    volume.record.mode = choose_paired_mode(state, self);
  }
  slot == self.slot ? change_holder(volume, slot, self.boot_id) : assign_to_partner(volume, self);
  volume.record.uses_journal_pool =
      volume.record.has_journal() && should_use_pool(state, volume.reservation.holder_boot_id);
  begin_epoch(volume, initial_lsn);
  return volume;
}

}  // namespace

void add_config(Transition& transition, const ArrayState& state, const wire::ArrayConfig& config) {
  Reservation& reservation = transition.transaction.updates[system_volume_id] = state.system_volume;
  reservation.value = serialize_stored_config(config);
}

std::string describe_transition(const Transition& transition) {
  constexpr std::array<const char*, Transition::step_count> names{
      "created",      "deleted",          "fenced",           "recovered",
      "salvaged",     "released",         "evicted",          "cut_over",
      "handed_over",  "journaling_began", "journaling_ended", "home_map_enabled",
      "pool_created", "pool_half_claimed"};
  std::string text;
  for (size_t step = 0; step < names.size(); ++step) {
    if (transition.volume_counts[step] > 0) {
      text += fmt::format("{}{}={}", text.empty() ? "" : " ", names[step],
                          transition.volume_counts[step]);
    }
  }
  return text.empty() ? "configuration changed" : text;
}

VolumeMode choose_paired_mode(const ArrayState& state, const Observations& observations) {
  return has_feature(state.config->format_level(), Feature::journaled_mode) &&
                 !observations.do_both_have_batteries
             ? VolumeMode::journaled
             : VolumeMode::mirrored;
}

Transition plan_failover(const ArrayState& state, const Observations& observations) {
  const FailoverPlanner planner(state, observations);
  Transition transition{.transaction = {.expected_generation = state.generation}};
  for (const auto& [volume_id, volume] : state.volumes) {
    const VolumeProgress& progress = observations.progress.at(volume_id);
    if (const auto step = planner.choose_step(volume, progress)) {
      add_update(transition, volume_id, planner.apply_step(*step, volume, progress));
      ++transition.volume_counts[*step];
      if (!volume.is_held_by(observations.boot_id)) {
        revoke_pool_half(state, volume.reservation.holder_boot_id, transition);
      }
    }
  }
  if (transition.volume_counts[Transition::fenced] > 0) {
    wire::ArrayConfig config = *state.config;
    config.set_takeover_count(config.takeover_count() + 1);
    add_config(transition, state, config);
  }
  return transition;
}

Transition plan_config_change(const ArrayState& state, const Observations& observations,
                              const wire::ArrayConfig& config, Lsn initial_lsn) {
  Transition transition{.transaction = {.expected_generation = state.generation}};
  add_config(transition, state, config);

  std::set<VolumeId> configured_ids;
  for (const wire::VolumeConfig& volume_config : config.volumes()) {
    configured_ids.insert(volume_config.id());
    std::vector<Extent> extents = list_volume_extents(volume_config);
    const auto existing = state.volumes.find(volume_config.id());
    const bool is_new = existing == state.volumes.end();
    VolumeState volume =
        is_new ? create_volume(state, config, volume_config, observations, initial_lsn)
               : existing->second;
    if (is_new || volume.reservation.extents != extents) {
      volume.reservation.extents = std::move(extents);
      add_update(transition, volume_config.id(), std::move(volume));
      transition.volume_counts[Transition::created] += is_new ? 1 : 0;
    }
  }
  for (const auto& [volume_id, volume] : state.volumes) {
    if (!configured_ids.contains(volume_id)) {
      transition.transaction.removals.push_back(volume_id);
      ++transition.volume_counts[Transition::deleted];
    }
  }
  return transition;
}

}  // namespace dyad
