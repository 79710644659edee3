#include "controller/failover/pool_transition.h"

#include "common/config/volume_edits.h"
#include "controller/datapath/journal_pool/pool_assignment.h"
#include "controller/failover/format_plan.h"

namespace dyad {
namespace {

Reservation& change_half_holder(const ArrayState& state, Slot slot, BootId boot_id,
                                Transition& transition) {
  Reservation& half = transition.transaction.updates[get_pool_half_id(slot)] =
      state.pool_halves[to_index(slot)];
  change_holder(half, {.slot = slot, .boot_id = boot_id});
  return half;
}

}  // namespace

// A released half keeps its reservation, so its epoch never falls.
void add_pool_reservations(const ArrayState& state, const wire::ArrayConfig& config,
                           Transition& transition) {
  if (config.has_journal_pool() == state.config->has_journal_pool()) {
    return;
  }
  for (const Slot slot : all_slots) {
    Reservation& half = change_half_holder(state, slot, 0, transition);
    half.extents.clear();
    if (config.has_journal_pool()) {
      half.extents = {to_extent(config.journal_pool().extents(static_cast<int>(slot)))};
    }
  }
}

Transition plan_pool_change(const ArrayState& state) {
  Transition transition{.transaction = {.expected_generation = state.generation}};
  if (!state.config->has_journal_pool() && make_format_plan(state).allows_journal_pool) {
    // Without free space, volumes keep using their rings.
    if (const auto pool = allocate_journal_pool(*state.config, state.drive_bytes)) {
      wire::ArrayConfig config = *state.config;
      *config.mutable_journal_pool() = *pool;
      add_config(transition, state, config);
      add_pool_reservations(state, config, transition);
      transition.volume_counts[Transition::pool_created] = 1;
    }
  }
  return transition;
}

Transition plan_pool_claim(const ArrayState& state, const Observations& observations) {
  Transition transition{.transaction = {.expected_generation = state.generation}};
  if (state.config->has_journal_pool() && !state.holds_pool_half(observations.boot_id)) {
    change_half_holder(state, observations.slot, observations.boot_id, transition);
    transition.volume_counts[Transition::pool_half_claimed] = 1;
  }
  return transition;
}

void revoke_pool_half(const ArrayState& state, BootId boot_id, Transition& transition) {
  for (const Slot slot : all_slots) {
    if (boot_id != 0 && state.pool_halves[to_index(slot)].holder_boot_id == boot_id) {
      change_half_holder(state, slot, 0, transition);
    }
  }
}

bool should_use_pool(const ArrayState& state, BootId boot_id) {
  return make_format_plan(state).allows_journal_pool && state.holds_pool_half(boot_id);
}

std::shared_ptr<const PoolAssignment> make_pool_assignment(const ArrayState& state,
                                                           const Observations& observations) {
  if (!state.holds_pool_half(observations.boot_id)) {
    return nullptr;
  }
  PoolAssignment pool{.layout = get_journal_pool_layout(*state.config), .slot = observations.slot};
  for (const Slot slot : all_slots) {
    const Reservation& half = state.pool_halves[to_index(slot)];
    pool.halves[to_index(slot)] = {.volume_id = get_pool_half_id(slot),
                                   .epoch = half.epoch,
                                   .layout = {.extents = half.extents}};
  }
  return std::make_shared<const PoolAssignment>(std::move(pool));
}

}  // namespace dyad
