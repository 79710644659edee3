// The operator's commands, as pure functions. `state` starts as a copy of view.config->upgrade().
// Each command can be repeated after a lost reply.
#pragma once

#include <optional>

#include "control/control_plane.h"
#include "upgrade/format_converter.h"
#include "upgrade/obstacle.h"
#include "upgrade/steps.h"

namespace dyad::upgrade {

struct RollOptions {
  std::optional<Slot> slot;       // Both controllers if empty.
  Step pause_step = State::IDLE;  // Unless it is IDLE, pause on entering this step.
};

// Returns everything that would refuse or delay an upgrade to `image`.
Obstacles check_upgrade(const ArrayView& view, const FormatConverter* converter,
                        const wire::FirmwareImage& image, std::optional<Slot> slot);

// Refuses unless every obstacle is one that precheck waits for: redundancy and host paths.
Status start_upgrade(const ArrayView& view, const FormatConverter* converter,
                     const wire::FirmwareImage& image, const RollOptions& options, State& state);
Status start_rollback(const ArrayView& view, const FormatConverter* converter,
                      const RollOptions& options, State& state);
Status start_activation(const ArrayView& view, State& state);
Status pause_operation(State& state);
// Also resets the retry limits for fetching and booting an image.
Status resume_operation(State& state);

}  // namespace dyad::upgrade
