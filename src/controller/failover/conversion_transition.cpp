#include "controller/failover/conversion_transition.h"

#include "common/config/conversion_edits.h"
#include "controller/failover/pool_transition.h"

namespace dyad {
namespace {

// A copy into the store continues while a rollback is paused.
bool is_cancelled(const wire::ArrayConfig& config, const wire::VolumeConfig& volume) {
  return (get_conversion_direction(config) == ConversionDirection::to_home) !=
         (get_copy_direction(volume) == ConversionDirection::to_home);
}

std::optional<Transition::Step> choose_conversion_step(const VolumeState& volume,
                                                       const VolumeProgress& progress,
                                                       bool are_cursors_due) {
  if (progress.conversion.has_failed) {
    return Transition::conversion_cancelled;
  }
  if (progress.milestone == Milestone::copied) {
    return Transition::layout_switched;
  }
  return are_cursors_due && progress.conversion.cursor > volume.record.conversion_cursor
             ? std::optional(Transition::cursor_advanced)
             : std::nullopt;
}

void switch_layout(const ArrayState& state, const Observations& self, Lsn last_lsn,
                   VolumeState& volume) {
  RecoveryRecord& record = volume.record;
  change_holder(volume.reservation, self.get_self());
  record.begin_epoch(volume.reservation.epoch, last_lsn + 1, last_lsn);
  record.has_home_map = is_served_from_store(*volume.config);
  record.uses_journal_pool =
      record.has_home_map && record.has_journal() && should_use_pool(state, self.boot_id);
}

}  // namespace

std::optional<ConversionAssignment> make_conversion_assignment(
    const ArrayState& state, const VolumeState& volume, const std::optional<StorePlacement>& target,
    bool is_settled) {
  if (!is_converting(*volume.config)) {
    return std::nullopt;
  }
  // While the array is not redundant, the drives and the cores are for the hosts and the resync.
  const bool is_due =
      is_settled && get_conversion_direction(*state.config) == get_copy_direction(*volume.config);
  return ConversionAssignment{.store = target,
                              .is_cancelled = is_cancelled(*state.config, *volume.config),
                              .may_advance = is_due};
}

Transition plan_conversion_steps(const ArrayState& state, const Observations& self,
                                 bool are_cursors_due, Lsn initial_lsn) {
  std::map<VolumeId, Transition::Step> steps;
  std::optional<wire::ArrayConfig> config;
  for (const auto& [volume_id, volume] : state.volumes) {
    const auto step =
        is_converting(*volume.config) && volume.is_held_by(self.boot_id)
            ? choose_conversion_step(volume, self.progress.at(volume_id), are_cursors_due)
            : std::nullopt;
    if (step && step != Transition::cursor_advanced) {
      (step == Transition::layout_switched ? finish_conversion : cancel_conversion)(
          config ? *config : config.emplace(*state.config), volume_id);
    }
    if (step) {
      steps[volume_id] = *step;
    }
  }

  Transition transition =
      config ? plan_config_change(state, self, *config, initial_lsn)
             : Transition{.transaction = {.expected_generation = state.generation}};
  for (const auto [volume_id, step] : steps) {
    const VolumeProgress& progress = self.progress.at(volume_id);
    VolumeState volume = state.volumes.at(volume_id);
    Reservation& update =
        transition.transaction.updates.try_emplace(volume_id, volume.reservation).first->second;
    volume.reservation = update;  // It has the new extents.
    volume.record.conversion_cursor =
        step == Transition::cursor_advanced ? progress.conversion.cursor : 0;
    if (step == Transition::layout_switched) {
      switch_layout(state, self, progress.last_lsn, volume);
    }
    update = volume.reservation;
    update.value = encode_recovery_record(volume.record);
    ++transition.volume_counts[step];
  }
  return transition;
}

}  // namespace dyad
