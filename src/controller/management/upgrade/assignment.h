// Compares the firmware that each controller runs with the firmware that the state assigns to it.
// Commands change only the assignment. The work that remains is always derived from this
// comparison, so one sequence of steps serves upgrades, rollbacks, spares and crash recovery.
#pragma once

#include "controller/control_plane/control_plane.h"
#include "controller/management/upgrade/steps.h"

namespace dyad::upgrade {

constexpr uint32_t max_boot_failure_count = 3;

inline const ControllerView& get_controller(const ArrayView& view, Slot slot) {
  return view.controllers[to_index(slot)];
}

inline const wire::FirmwareReport& get_firmware(const ArrayView& view, Slot slot) {
  return get_controller(view, slot).report.firmware();
}

inline Slot get_current_slot(const State& state) { return to_slot(state.current_slot()); }

const wire::SlotConfig& get_slot_config(const ArrayView& view, Slot slot);
wire::FirmwareImage get_running_image(const ArrayView& view, Slot slot);
bool runs_image(const ArrayView& view, Slot slot, const wire::FirmwareImage& image);
bool stores_image(const ArrayView& view, Slot slot, const wire::FirmwareImage& image);
// Whether both controllers are online and report the ID of their running image.
bool are_both_images_known(const ArrayView& view);
bool is_image_lost(const ArrayView& view, const wire::FirmwareImage& image);
bool share_mirror_protocol(const wire::FirmwareImage& first, const wire::FirmwareImage& second);
size_t count_owned_volumes(const ArrayView& view, Slot slot);

bool has_assignment(const State& state);
const wire::FirmwareImage& get_assigned_image(const State& state, Slot slot);
bool is_assigned(const State& state, Slot slot, const wire::FirmwareImage& image);
bool is_assigned_to_any(const State& state, const wire::FirmwareImage& image);
bool is_assignment_mixed(const State& state);
void assign_image(State& state, Slot slot, const wire::FirmwareImage& image);
// Makes `image` the array's only firmware, with nothing to roll back to.
void reset_assignment(State& state, const wire::FirmwareImage& image);

// Returns the assigned image, or, until the format level has been lowered for it, the other one.
// A spare that cannot read the format level boots the source before an image that is on trial, so
// that it has an image to fall back to.
const wire::FirmwareImage& get_required_image(const ArrayView& view, const State& state, Slot slot);
uint32_t get_required_format_level(const ArrayView& view, const State& state);

// Returns how often `image` has failed in the state's attempt.
uint32_t count_boot_failures(const State& state, const wire::BootFailure& failure,
                             const wire::FirmwareImage& image);
// Returns the fields that the directives of all components share.
wire::BootDirective make_base_directive(const ArrayView& view);

// Whether the controller runs another image because the required one failed too often.
bool has_exhausted_retries(const ArrayView& view, const State& state, Slot slot);
bool needs_restart(const ArrayView& view, const State& state, Slot slot);
// Whether an online controller or a service needs a restart.
bool needs_convergence(const ArrayView& view, const State& state);

}  // namespace dyad::upgrade
