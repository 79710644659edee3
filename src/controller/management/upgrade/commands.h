// The operator's commands, as pure functions. `state` starts as a copy of view.config->upgrade().
// Each command can be repeated after a lost reply.
#pragma once

#include <optional>

#include "common/protocol/obstacle.h"
#include "controller/control_plane/control_plane.h"
#include "controller/management/upgrade/format_converter.h"
#include "controller/management/upgrade/steps.h"

namespace dyad::upgrade {

struct RollOptions {
  std::optional<Slot> slot;       // Both controllers if empty.
  Step pause_step = State::IDLE;  // Unless it is IDLE, pause on entering this step.
};

constexpr size_t max_note_bytes = 1024;

// What any command can carry, so that several clients can share an array. Empty means absent.
struct ClientOptions {
  std::string expected_revision;
  std::string note;  // Replaces UpgradeState.note.
};

// Changes with the note and with each attempt, but not from step to step.
std::string get_revision(const State& state);
// Call it before the command, in the same configuration change.
Status apply_client_options(const ClientOptions& options, State& state);

// Returns everything that would refuse or delay an upgrade to `image`, or slow hosts during it.
Obstacles check_upgrade(const ArrayView& view, const FormatConverter* converter,
                        const wire::FirmwareImage& image, std::optional<Slot> slot);

// Returns what would refuse the activation of firmware whose highest format level is `level`. The
// running firmware cannot check the conversion to a level that it lacks.
Obstacles check_level_rise(const ArrayView& view, const FormatConverter* converter, uint32_t level);
// These two return exactly what refuses the command now.
Obstacles check_activation(const ArrayView& view, const FormatConverter* converter);
Obstacles check_rollback(const ArrayView& view, const FormatConverter* converter);

// Refuses unless every obstacle is the load or one that precheck waits for.
Status start_upgrade(const ArrayView& view, const FormatConverter* converter,
                     const wire::FirmwareImage& image, const RollOptions& options, State& state);
Status start_rollback(const ArrayView& view, const FormatConverter* converter,
                      const RollOptions& options, State& state);
Status start_activation(const ArrayView& view, const FormatConverter* converter, State& state);
Status pause_operation(State& state);
// Also resets the retry limits for fetching and booting an image.
Status resume_operation(State& state);

}  // namespace dyad::upgrade
