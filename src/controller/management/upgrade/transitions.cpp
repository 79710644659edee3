#include "controller/management/upgrade/transitions.h"

#include <algorithm>

#include "common/image/image.h"
#include "controller/management/upgrade/assignment.h"
#include "controller/management/upgrade/gates.h"
#include "controller/management/upgrade/services.h"

namespace dyad::upgrade {
namespace {

void update_evacuated_slot(const ArrayView& view, State& state) {
  if (state.step() == State::EVACUATE) {
    state.set_current_slot(static_cast<uint32_t>(*select_next_slot(view, state)));
    state.set_evacuated_slot(state.current_slot());
  } else if (!has_current_slot(state.step()) &&
             !needs_restart(view, state, to_slot(state.evacuated_slot()))) {
    state.clear_evacuated_slot();
  }
}

void enter_step(const ArrayView& view, Step step, State& state) {
  state.set_step(step);
  update_evacuated_slot(view, state);
  if (step == State::RESTART) {
    const Slot slot = get_current_slot(state);
    const std::vector<HostId> host_ids = get_connected_hosts(view, slot);
    state.set_restart_boot_id(get_controller(view, slot).report.boot_id());
    state.mutable_restart_host_ids()->Assign(host_ids.begin(), host_ids.end());
  }
  state.clear_pending_format_level();
  state.set_paused(step != State::IDLE && step == state.pause_step());
  if (state.paused() || step == State::IDLE) {
    state.clear_pause_step();
  }
}

// Returns the first step of the work that remains.
Step plan_step(const ArrayView& view, const State& state) {
  if (select_next_slot(view, state)) {
    return State::PRECHECK;
  }
  const uint32_t level = get_required_format_level(view, state);
  if (level < view.config->format_level()) {
    return State::LOWER_FORMAT;
  }
  return find_service_step(view, state)
      .value_or(level == view.config->format_level() ? State::REBALANCE : State::RAISE_FORMAT);
}

// Whether a failure or a command has invalidated the reason for being in the current step.
bool is_step_obsolete(const ArrayView& view, const State& state) {
  const Slot slot = get_current_slot(state);
  switch (state.step()) {
    case State::PRECHECK:
    case State::REBALANCE:
    case State::LOWER_FORMAT:
    case State::RAISE_FORMAT:
      return plan_step(view, state) != state.step();
    case State::RESTART_PORTALS:
    case State::RESTART_ENCLOSURE:
      return select_next_slot(view, state).has_value();
    case State::EVACUATE:
      return select_next_slot(view, state) != slot;
    case State::RESTART:
      return state.restart_boot_id() == get_controller(view, view.local_slot).report.boot_id() &&
             !should_restart_now(view, state);
    case State::REJOIN:
    case State::RESTORE_PATHS:
      return get_controller(view, slot).online && needs_restart(view, state, slot) &&
             get_controller(view, slot).report.boot_id() != state.restart_boot_id();
    default:
      return false;
  }
}

Step get_following_step(const ArrayView& view, const State& state) {
  switch (state.step()) {
    case State::LOWER_FORMAT:
      return State::PRECHECK;
    case State::PRECHECK:
      return State::EVACUATE;
    case State::EVACUATE:
      return State::RESTART;
    case State::RESTART:
      return State::REJOIN;
    case State::REJOIN:
      return State::RESTORE_PATHS;
    case State::REBALANCE:
    case State::RAISE_FORMAT:
      return State::IDLE;
    default:
      return plan_step(view, state);
  }
}

// Moves both controllers to `image`, which is the source or the target, without a command.
void abort_upgrade(const ArrayView& view, const wire::FirmwareImage& image, std::string failure,
                   State& state) {
  assign_image(state, Slot::a, image);
  assign_image(state, Slot::b, image);
  state.set_on_trial(false);
  begin_operation(view, image.id() == state.source().id() ? State::ROLLBACK : State::CONVERGENCE,
                  State::IDLE, state);
  state.set_failure(std::move(failure));
}

bool end_trial(const ArrayView& view, ExpiredTimeouts expired, State& state) {
  if (!state.on_trial() || !state.has_source()) {
    return false;
  }
  for (const Slot slot : all_slots) {
    if (count_boot_failures(state, get_firmware(view, slot).boot_failure(), state.target()) > 0) {
      abort_upgrade(view, state.source(), describe_boot_failure(view, slot, state.target()), state);
      return true;
    }
  }
  for (const Service& service : list_services(view)) {
    if (has_failed_trial(state, service)) {
      abort_upgrade(view, state.source(), describe_boot_failure(service, state.target()), state);
      return true;
    }
  }
  if (expired.join && is_join_stalled(view)) {
    abort_upgrade(view, state.source(),
                  fmt::format("firmware {} on controller {} did not rejoin its partner",
                              state.target().version(), to_string(get_current_slot(state))),
                  state);
    return true;
  }
  state.set_on_trial(!expired.trial || state.step() != State::IDLE);
  return !state.on_trial();
}

// After replacements, neither controller may have the image that one of them has to boot.
bool replace_lost_image(const ArrayView& view, State& state) {
  const bool staging_boot_runs = std::ranges::any_of(all_slots, [&](Slot slot) {
    return get_controller(view, slot).report.boot_id() == state.staging_boot_id();
  });
  const auto* slot = std::ranges::find_if(all_slots, [&](Slot candidate) {
    const wire::FirmwareImage& image = get_assigned_image(state, candidate);
    return !runs_image(view, candidate, image) && is_image_lost(view, image) &&
           !(staging_boot_runs && image.id() == state.target().id());
  });
  if (slot == all_slots.end()) {
    return false;
  }
  const std::string failure = fmt::format("firmware {} is no longer stored on either controller",
                                          get_assigned_image(state, *slot).version());
  for (const wire::FirmwareImage* image : {&state.target(), &state.source()}) {
    if (!is_image_lost(view, *image) &&
        image::can_read_level(*image, view.config->format_level())) {
      abort_upgrade(view, *image, failure, state);
      return true;
    }
  }
  const wire::FirmwareImage local_image = get_running_image(view, view.local_slot);
  if (is_image_lost(view, local_image)) {
    return false;
  }
  reset_assignment(state, local_image);
  abort_upgrade(view, local_image, failure, state);
  return true;
}

// Release 1.3.0 stores a manifest without this field.
bool record_components(const wire::FirmwareImage& running_image, State& state) {
  if (!running_image.has_components()) {
    return false;
  }
  const auto is_incomplete = [&](const wire::FirmwareImage& image) {
    return image.id() == running_image.id() && !image.has_components();
  };
  if (!is_incomplete(state.target()) && !is_incomplete(state.source())) {
    return false;
  }
  (is_incomplete(state.target()) ? state.mutable_target() : state.mutable_source())
      ->set_has_components(true);
  return true;
}

// Newer firmware may have stored one of its own steps and then been removed from both controllers.
bool leave_unknown_step(const ArrayView& view, State& state) {
  if (State::Step_IsValid(state.step()) || !are_both_images_known(view) ||
      !runs_image(view, Slot::a, get_running_image(view, Slot::b))) {
    return false;
  }
  enter_step(view, State::STAGE, state);
  return true;
}

// The announcement of a lower level ends the higher level's protections, so it waits until the
// change can complete.
bool announce_format_level(const ArrayView& view, ExpiredTimeouts expired, State& state) {
  if (!changes_format_level(state.step()) || state.pending_format_level() != 0 ||
      expired.defers_announcement) {
    return false;
  }
  Obstacles obstacles;
  check_redundancy(view, obstacles);
  check_lowering(view, state, obstacles);
  if (obstacles.empty()) {
    state.set_pending_format_level(get_required_format_level(view, state));
  }
  return obstacles.empty();
}

// Restores those protections while the change cannot complete. Readiness refers to the attempt, so
// the next announcement needs a new one.
bool withdraw_lower_level(const ArrayView& view, ExpiredTimeouts expired, State& state) {
  if (state.step() != State::LOWER_FORMAT || state.pending_format_level() == 0) {
    return false;
  }
  Obstacles obstacles;
  check_lowering(view, state, obstacles);
  if (obstacles.empty() && !expired.lowering) {
    return false;
  }
  state.clear_pending_format_level();
  state.set_attempt(state.attempt() + 1);
  return true;
}

// Destage frees nothing while volumes move, so writes need free frames for that long.
bool is_cache_full(const ArrayView& view) {
  constexpr uint64_t max_dirty_percent = 95;
  return 100 * (get_controller(view, Slot::a).report.dirty_bytes() +
                get_controller(view, Slot::b).report.dirty_bytes()) >
         max_dirty_percent * view.config->cache_bytes();
}

}  // namespace

std::optional<Transition> find_transition(const ArrayView& view, ExpiredTimeouts expired) {
  Transition transition{view.config->upgrade(), view.config->format_level()};
  State& state = transition.state;
  const wire::FirmwareImage local_image = get_running_image(view, view.local_slot);
  if (local_image.id().empty() || !image::can_read_level(local_image, transition.format_level)) {
    return std::nullopt;
  }
  if (!has_assignment(state)) {
    reset_assignment(state, local_image);
    return transition;
  }
  if (end_trial(view, expired, state) || record_components(local_image, state) ||
      replace_lost_image(view, state) || leave_unknown_step(view, state) ||
      withdraw_lower_level(view, expired, state)) {
    return transition;
  }
  if (state.paused() ||
      (state.step() == State::PRECHECK && expired.defers_evacuation && is_cache_full(view))) {
    return std::nullopt;
  }
  if (state.step() == State::IDLE && needs_convergence(view, state)) {
    state.set_operation(State::CONVERGENCE);
    enter_step(view, State::STAGE, state);
  } else if (is_step_obsolete(view, state)) {
    enter_step(view, plan_step(view, state), state);
  } else if (state.step() != State::IDLE && find_step_obstacles(view, state).empty()) {
    if (state.pending_format_level() != 0) {
      transition.format_level = state.pending_format_level();
    }
    enter_step(view, get_following_step(view, state), state);
  } else if (!announce_format_level(view, expired, state)) {
    return std::nullopt;
  }
  return transition;
}

bool is_join_stalled(const ArrayView& view) {
  const State& state = view.config->upgrade();
  const Slot slot = get_current_slot(state);
  // A converging spare is exempt: it may still be allocating its cache file.
  return state.operation() == State::UPGRADE && state.step() == State::REJOIN &&
         view.state == RedundancyState::solo && view.enclosure_reachable &&
         are_both_images_known(view) && runs_image(view, slot, state.target()) &&
         count_owned_volumes(view, slot) == 0 && !get_slot_config(view, slot).drained();
}

bool is_lowering_due(const ArrayView& view) {
  const State& state = view.config->upgrade();
  return state.step() == State::LOWER_FORMAT && find_step_obstacles(view, state).empty();
}

void begin_operation(const ArrayView& view, State::Operation operation, Step pause_step,
                     State& state) {
  state.set_operation(operation);
  state.set_attempt(state.attempt() + 1);
  state.set_paused(false);
  state.set_pause_step(pause_step);
  if (state.step() != State::RESTART) {
    enter_step(view, State::STAGE, state);
  }
}

std::string describe_boot_failure(const ArrayView& view, Slot slot,
                                  const wire::FirmwareImage& image) {
  return fmt::format("firmware {} on controller {} {}", image.version(), to_string(slot),
                     get_firmware(view, slot).boot_failure().reason());
}

}  // namespace dyad::upgrade
