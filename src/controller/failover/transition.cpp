#include "controller/failover/transition.h"

#include "common/config/record_fields.h"
#include "common/config/secret_sealer.h"
#include "common/config/volume_edits.h"
#include "controller/failover/format_plan.h"
#include "controller/failover/partition_planner.h"
#include "controller/failover/pool_transition.h"

namespace dyad {
namespace {

// A volume in the store starts on the holder that its partition has after `transition` (rule S1).
Holder choose_volume_holder(const ArrayState& state, const Observations& self,
                            const wire::ArrayConfig& config, const wire::VolumeConfig& volume,
                            const Transition& transition) {
  if (!is_in_store(volume)) {
    return choose_first_holder(config, to_slot(volume.preferred_slot()), self);
  }
  const PartitionId partition_id = get_partition_id(config, volume);
  const auto update = transition.transaction.updates.find(partition_id);
  const Reservation& partition = update != transition.transaction.updates.end()
                                     ? update->second
                                     : state.partitions.at(partition_id).reservation;
  return {.slot = partition.holder_slot, .boot_id = partition.holder_boot_id};
}

void count_takeover(const ArrayState& state, Transition& transition) {
  if (has_feature(state.config->format_level(), Feature::store)) {
    RecordEditor records(*state.records);
    increment_takeover_count(records);
    add_record_changes(transition, records);
    return;
  }
  wire::ArrayConfig config = *state.config;
  config.set_takeover_count(config.takeover_count() + 1);
  add_config(transition, state, std::move(config));
}

}  // namespace

void change_holder(Reservation& reservation, Holder holder) {
  ++reservation.epoch;
  reservation.holder_slot = holder.slot;
  reservation.holder_boot_id = holder.boot_id;
}

void add_config(Transition& transition, const ArrayState& state, wire::ArrayConfig config) {
  RecordEditor records(*state.records);
  place_record_fields(config, records);
  add_record_changes(transition, records);
  const bool has_records = has_feature(config.format_level(), Feature::store);
  std::string value = serialize_stored_config(std::move(config));
  transition.transaction.updates.erase(system_volume_id);
  if (!has_records || value != state.system_volume->value) {
    Reservation& reservation = transition.transaction.updates[system_volume_id] =
        *state.system_volume;
    reservation.value = std::move(value);
    reservation.epoch += has_records ? 1 : 0;
  }
}

void add_record_changes(Transition& transition, const RecordEditor& records) {
  for (const auto& [key, value] : records.get_changes()) {
    transition.transaction.record_changes[key] = value;
  }
}

std::string describe_transition(const Transition& transition) {
  constexpr std::array<const char*, Transition::step_count> names{"created",
                                                                  "deleted",
                                                                  "fenced",
                                                                  "recovered",
                                                                  "salvaged",
                                                                  "released",
                                                                  "evicted",
                                                                  "cut_over",
                                                                  "handed_over",
                                                                  "journaling_began",
                                                                  "journaling_ended",
                                                                  "home_map_enabled",
                                                                  "pool_created",
                                                                  "pool_half_claimed",
                                                                  "partition_taken",
                                                                  "partition_handed_over",
                                                                  "region_granted",
                                                                  "region_returned",
                                                                  "drive_failed",
                                                                  "rebuild_advanced",
                                                                  "rebuild_ended",
                                                                  "scrub_ended",
                                                                  "cursor_advanced",
                                                                  "layout_switched",
                                                                  "conversion_cancelled"};
  std::string text;
  for (size_t step = 0; step < names.size(); ++step) {
    if (transition.volume_counts[step] > 0) {
      text += fmt::format("{}{}={}", text.empty() ? "" : " ", names[step],
                          transition.volume_counts[step]);
    }
  }
  return text.empty() ? "configuration changed" : text;
}

const PartitionState* find_reporting_partition(const ArrayState& state, BootId boot_id,
                                               const PartitionProgress& progress) {
  const auto partition = state.partitions.find(progress.id);
  return partition != state.partitions.end() && partition->second.is_held_by(boot_id) &&
                 partition->second.reservation.epoch == progress.epoch
             ? &partition->second
             : nullptr;
}

VolumeMode choose_paired_mode(const ArrayState& state, const Observations& observations) {
  return make_format_plan(state).get_paired_mode(observations.do_both_have_batteries);
}

Transition plan_failover(const ArrayState& state, const Observations& observations) {
  const VolumePlanner planner(state, observations);
  Transition transition{.transaction = {.expected_generation = state.generation}};
  for (const auto& [volume_id, volume] : state.volumes) {
    const auto step = has_family(*volume.config) ? std::nullopt : planner.choose_step(volume);
    if (step) {
      planner.add_step(*step, volume, transition);
    }
  }
  add_partition_steps(state, observations, planner, transition);
  if (transition.volume_counts[Transition::fenced] > 0) {
    count_takeover(state, transition);
  }
  return transition;
}

Transition plan_config_change(const ArrayState& state, const Observations& observations,
                              const wire::ArrayConfig& config, Lsn initial_lsn) {
  Transition transition{.transaction = {.expected_generation = state.generation}};
  add_config(transition, state, config);

  add_partition_reservations(state, observations, config, transition);
  add_pool_reservations(state, config, transition);

  std::set<VolumeId> configured_ids;
  // An import's hidden volume begins as a deleted one.
  for (const wire::VolumeConfig* stored : list_stored_volumes(config)) {
    const wire::VolumeConfig& volume = *stored;
    configured_ids.insert(volume.id());
    if (const auto existing = state.volumes.find(volume.id()); existing == state.volumes.end()) {
      const Holder holder = choose_volume_holder(state, observations, config, volume, transition);
      transition.transaction.updates[volume.id()] =
          make_volume_reservation(state, config, volume, observations, holder, initial_lsn);
      ++transition.volume_counts[Transition::created];
    } else if (std::vector<Extent> extents = list_volume_extents(volume);
               extents != existing->second.reservation.extents) {
      Reservation& reservation = transition.transaction.updates[volume.id()] =
          existing->second.reservation;
      reservation.extents = std::move(extents);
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
