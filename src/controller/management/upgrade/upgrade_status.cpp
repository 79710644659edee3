#include "controller/management/upgrade/upgrade_status.h"

#include "controller/management/upgrade/assignment.h"
#include "controller/management/upgrade/commands.h"
#include "controller/management/upgrade/gates.h"
#include "controller/management/upgrade/services.h"
#include "controller/management/upgrade/transitions.h"

namespace dyad::upgrade {
namespace {

Phase get_active_phase(const State& state) {
  switch (state.step() == State::IDLE ? State::CONVERGENCE : state.operation()) {
    case State::CONVERGENCE:
      return Phase::converging;
    case State::ROLLBACK:
      return Phase::rolling_back;
    case State::ACTIVATION:
      return Phase::activating;
    default:
      return Phase::upgrading;
  }
}

Phase get_idle_phase(const State& state) {
  if (!state.has_source()) {
    return Phase::none;
  }
  if (is_assignment_mixed(state)) {
    return Phase::mixed;
  }
  return is_assigned_to_any(state, state.target()) ? Phase::complete : Phase::rolled_back;
}

// Returns "" if every component has retries left.
std::string describe_exhausted_retries(const ArrayView& view, const State& state) {
  for (const Slot slot : all_slots) {
    if (has_exhausted_retries(view, state, slot)) {
      return describe_boot_failure(view, slot, get_required_image(view, state, slot));
    }
  }
  for (const Service& service : list_services(view)) {
    if (has_exhausted_retries(state, service)) {
      return describe_boot_failure(service, get_required_image(state, service));
    }
  }
  return "";
}

}  // namespace

std::string_view to_string(Phase phase) {
  constexpr std::array names{"upgrading", "rolling-back", "converging",  "activating", "none",
                             "mixed",     "complete",     "rolled-back", "failed"};
  return names.at(static_cast<size_t>(phase));
}

UpgradeStatus get_upgrade_status(const ArrayView& view) {
  const State& state = view.config->upgrade();
  const bool in_progress = state.step() != State::IDLE || needs_convergence(view, state);
  UpgradeStatus status{
      .phase = in_progress ? get_active_phase(state) : get_idle_phase(state),
      .in_progress = in_progress,
      .paused = state.paused(),
      .step = state.step(),
      .obstacles = find_step_obstacles(view, state),
      .failure = state.failure(),
      .source = state.source(),
      .target = state.target(),
      .running_images = {get_running_image(view, Slot::a), get_running_image(view, Slot::b)},
      .assigned_image_ids = {get_assigned_image(state, Slot::a).id(),
                             get_assigned_image(state, Slot::b).id()},
      .revision = get_revision(state),
      .note = state.note(),
      .on_trial = state.on_trial(),
      .format_level = view.config->format_level()};
  if (has_current_slot(state.step())) {
    status.current_slot = get_current_slot(state);
  }
  if (const std::string failure = in_progress ? "" : describe_exhausted_retries(view, state);
      !failure.empty()) {
    status.phase = Phase::failed;
    status.failure = failure + "; `dyad upgrade resume` tries again";
  }
  return status;
}

}  // namespace dyad::upgrade
