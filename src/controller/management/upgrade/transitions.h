// The upgrade state machine, as pure functions of the view. Both controllers evaluate it, and each
// transition is one configuration change.
//
// Invariants:
// - At most one controller is evacuated.
// - RESTART ends only when the boot in restart_boot_id has ended, or by that boot's own decision.
//   Otherwise volumes could return to a controller that is about to exit.
// - The format level changes only while the array is redundant and both controllers are ready.
// - A paused operation has no pending format level, and a fault withdraws a lower one.
#pragma once

#include <optional>

#include "controller/control_plane/control_plane.h"
#include "controller/management/upgrade/steps.h"

namespace dyad::upgrade {

struct ExpiredTimeouts {
  bool trial = false;     // AgentOptions::trial_duration
  bool join = false;      // AgentOptions::join_timeout
  bool lowering = false;  // The level has not fallen although is_lowering_due.
  // The delay after a withdrawn announcement has not expired.
  bool defers_announcement = false;
  // PRECHECK may still wait for a full cache to drain.
  bool defers_evacuation = false;
};

struct Transition {
  State state;
  uint32_t format_level = 0;
};

// Returns the successor of view.config->upgrade(), or nothing if the state has to wait.
std::optional<Transition> find_transition(const ArrayView& view, ExpiredTimeouts expired = {});

// Whether the time that passes now counts towards ExpiredTimeouts::join.
bool is_join_stalled(const ArrayView& view);

// Whether only the commit of the lower level remains.
bool is_lowering_due(const ArrayView& view);

// Starts a new attempt, after a change of the assignment. It is valid at any step.
void begin_operation(const ArrayView& view, State::Operation operation, Step pause_step,
                     State& state);

std::string describe_boot_failure(const ArrayView& view, Slot slot,
                                  const wire::FirmwareImage& image);

}  // namespace dyad::upgrade
