#include "controller/failover/partition_planner.h"

#include "controller/failover/data_loss.h"

namespace dyad {
namespace {

class PartitionPlanner {
 public:
  PartitionPlanner(const ArrayState& state, const Observations& self, const VolumePlanner& planner,
                   const PartitionState& partition)
      : state_(state), self_(self), planner_(planner), partition_(partition) {
    for (const VolumeId volume_id : partition.volume_ids) {
      members_.push_back({.volume = &state.volumes.at(volume_id)});
    }
  }

  void add_steps(Transition& transition) {
    const bool is_holder = partition_.is_held_by(self_.boot_id);
    const std::optional<Holder> next_holder = is_holder ? plan_as_holder() : plan_takeover();
    if (next_holder) {
      change_holder(
          transition.transaction.updates[partition_.config->id()] = partition_.reservation,
          *next_holder);
      ++transition.volume_counts[is_holder ? Transition::partition_handed_over
                                           : Transition::partition_taken];
    }
    for (const Member& member : members_) {
      if (member.step) {
        planner_.add_step(*member.step, *member.volume, transition);
      }
    }
  }

 private:
  struct Member {
    const VolumeState* volume = nullptr;
    std::optional<Transition::Step> step;
  };

  bool is_served(const Member& member) const {
    return partition_.is_serving &&
           member.volume->is_held_by(partition_.reservation.holder_boot_id);
  }

  bool has_step(Transition::Step step) const {
    return std::ranges::any_of(members_, [&](const Member& member) { return member.step == step; });
  }

  // The partition is handed over once each served volume has drained or failed. A takeover of an
  // offline volume comes first, since the partner may have sent the partition here for it.
  std::optional<Holder> plan_as_holder() {
    bool are_all_drained = true;
    for (Member& member : members_) {
      member.step = planner_.choose_step(*member.volume);
      are_all_drained &= is_served(member) ? member.step == Transition::handed_over ||
                                                 member.step == Transition::released
                                           : member.step != Transition::fenced;
    }
    if (are_all_drained && has_step(Transition::handed_over)) {
      return self_.get_peer();
    }
    for (Member& member : members_) {
      if (member.step == Transition::handed_over) {
        member.step.reset();
      }
    }
    return std::nullopt;
  }

  // A cause to fence the holder from one volume fences it from the partition.
  std::optional<Holder> plan_takeover() {
    const bool may_take =
        !partition_.is_serving ||
        std::ranges::any_of(members_,
                            [&](const Member& member) {
                              return is_served(member) && planner_.should_take_over(*member.volume);
                            }) ||
        must_take_for_offline_volume();
    bool must_fence_holder = false;
    for (Member& member : members_) {
      if (is_served(member) ? may_take : planner_.should_take_over(*member.volume)) {
        member.step = may_take ? planner_.choose_takeover_step(*member.volume)
                               : choose_release_step(*member.volume);
      }
      must_fence_holder |= is_served(member) && member.step;
    }
    return must_fence_holder || has_step(Transition::fenced) || should_claim_idle_partition()
               ? std::optional(self_.get_self())
               : std::nullopt;
  }

  // Without a session, no handover brings the partition to the only controller that can recover one
  // of its volumes. The holder then exits, so this one must be able to take all that it serves.
  bool must_take_for_offline_volume() const {
    const auto can_take_over = [&](const VolumeState& volume) {
      return planner_.choose_takeover_step(volume) == Transition::fenced &&
             !self_.recently_failed_volume_ids.contains(volume.config->id());
    };
    const auto is_offline = [&](const Member& member) {
      return !is_served(member) && planner_.should_take_over(*member.volume);
    };
    return self_.is_mirror_link_down && !self_.session &&
           std::ranges::any_of(members_, is_offline) &&
           std::ranges::all_of(
               members_, [&](const Member& member) { return can_take_over(*member.volume); }) &&
           std::ranges::all_of(state_.volumes, [&](const auto& entry) {
             return !entry.second.is_held_by(partition_.reservation.holder_boot_id) ||
                    can_take_over(entry.second);
           });
  }

  // An offline volume's former holder may delay a configuration change, whoever has the partition.
  std::optional<Transition::Step> choose_release_step(const VolumeState& volume) const {
    return self_.volume_ids_to_fence.contains(volume.config->id())
               ? std::optional(Transition::released)
               : std::nullopt;
  }

  // An idle partition needs a holder too, which frees its deleted families and returns its regions.
  // A running holder loses it only in a session, or two controllers could take it in turn.
  bool should_claim_idle_partition() const {
    const bool is_target =
        get_target_slot(*state_.config, to_slot(partition_.config->preferred_slot())) == self_.slot;
    return !partition_.is_serving && (self_.is_holder_dead(partition_.reservation)
                                          ? is_target || self_.protected_boot_id == BootId{0}
                                          : is_target && self_.session);
  }

  const ArrayState& state_;
  const Observations& self_;
  const VolumePlanner& planner_;
  const PartitionState& partition_;
  std::vector<Member> members_;
};

void remove_partitions(const ArrayState& state, wire::ArrayConfig config, Transition& transition) {
  for (const auto& [partition_id, partition] : state.partitions) {
    transition.transaction.removals.push_back(partition_id);
    config.set_removed_partition_epoch(
        std::max(config.removed_partition_epoch(), partition.reservation.epoch));
  }
  add_config(transition, state, config);
}

}  // namespace

void add_partition_steps(const ArrayState& state, const Observations& self,
                         const VolumePlanner& planner, Transition& transition) {
  for (const auto& [partition_id, partition] : state.partitions) {
    PartitionPlanner(state, self, planner, partition).add_steps(transition);
  }
}

void add_partition_reservations(const ArrayState& state, const Observations& self,
                                const wire::ArrayConfig& config, Transition& transition) {
  std::set<PartitionId> extended_ids;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    if (is_in_store(volume) && !state.volumes.contains(volume.id())) {
      extended_ids.insert(get_partition_id(config, volume));
    }
  }
  for (const wire::PartitionConfig& partition : config.store().partitions()) {
    const auto existing = state.partitions.find(partition.id());
    const bool is_new = existing == state.partitions.end();
    Reservation reservation = is_new ? Reservation{.epoch = config.removed_partition_epoch()}
                                     : existing->second.reservation;
    reservation.extents = list_partition_extents(partition);
    const Holder holder = choose_first_holder(config, to_slot(partition.preferred_slot()), self);
    if (is_new || (extended_ids.contains(partition.id()) && !existing->second.is_serving &&
                   !existing->second.is_held_by(holder.boot_id))) {
      change_holder(reservation, holder);
    }
    if (is_new || reservation != existing->second.reservation) {
      transition.transaction.updates[partition.id()] = std::move(reservation);
    }
  }
  if (!config.has_store() && !state.partitions.empty()) {
    remove_partitions(state, config, transition);
  }
}

std::vector<PartitionId> list_partitions_to_request(const ArrayState& state,
                                                    const Observations& self) {
  std::vector<PartitionId> partition_ids;
  if (!self.session || state.partitions.empty()) {
    return partition_ids;
  }
  const VolumePlanner planner(state, self);
  const auto can_recover = [&](VolumeId volume_id) {
    const VolumeState& volume = state.volumes.at(volume_id);
    return planner.choose_step(volume) == Transition::fenced &&
           (!self.recently_failed_volume_ids.contains(volume_id) ||
            has_data_loss_consent(volume, self.cache_id));
  };
  for (const auto& [partition_id, partition] : state.partitions) {
    if (partition.is_serving && partition.is_held_by(self.session->boot_id) &&
        std::ranges::any_of(partition.volume_ids, can_recover)) {
      partition_ids.push_back(partition_id);
    }
  }
  return partition_ids;
}

}  // namespace dyad
