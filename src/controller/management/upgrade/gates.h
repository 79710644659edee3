// The conditions that each step waits for. All are functions of observed state, never of time.
#pragma once

#include <optional>

#include "common/protocol/obstacle.h"
#include "controller/control_plane/control_plane.h"
#include "controller/management/upgrade/steps.h"

namespace dyad::upgrade {

constexpr const char* no_remedy = "none is needed";

// For work that a component has not done yet. `error` is the one that it reports, or empty.
Obstacle describe_pending_work(std::string code, std::string_view cause, std::string_view error);

// Each check_ function appends to `obstacles`.
void check_online(const ArrayView& view, Slot slot, Obstacles& obstacles);
void check_not_drained(const ArrayView& view, Obstacles& obstacles);
// Includes the two above.
void check_redundancy(const ArrayView& view, Obstacles& obstacles);
// While a controller is away, every write depends on the drives.
void check_drives(const ArrayView& view, Obstacles& obstacles);
// Finds the hosts that would lose their last path if `slot` restarted.
void check_host_paths(const ArrayView& view, Slot slot, Obstacles& obstacles);
void check_mirror_protocol(const ArrayView& view, Slot slot, const wire::FirmwareImage& next_image,
                           Obstacles& obstacles);

// In LOWER_FORMAT: finds the faults that would keep the level from falling.
void check_lowering(const ArrayView& view, const State& state, Obstacles& obstacles);

// Returns the sorted IDs of the hosts that have a live path to `slot`.
std::vector<HostId> get_connected_hosts(const ArrayView& view, Slot slot);

// Returns the controller to restart next, or nothing if neither needs a restart.
std::optional<Slot> select_next_slot(const ArrayView& view, const State& state);

Obstacles find_staging_obstacles(const ArrayView& view, const State& state);
// Returns what forbids a restart of `slot`, other than the volumes that it owns.
Obstacles find_restart_obstacles(const ArrayView& view, const State& state, Slot slot);
// False during a handover, and after any configuration change until both controllers have applied
// it.
bool is_ownership_settled(const ArrayView& view);

// Returns what state.step() waits for. The step is complete if the result is empty.
Obstacles find_step_obstacles(const ArrayView& view, const State& state);

// Whether the local controller must now end its boot, to run its required image. The exit also
// waits for is_ownership_settled(), which hosts' reservation commands make false too often to
// cancel on it.
bool should_restart_now(const ArrayView& view, const State& state);

}  // namespace dyad::upgrade
