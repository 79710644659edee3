// Runs rollouts on real arrays, in real time. Progress goes to standard error.
#pragma once

#include <functional>
#include "admin/fleet/fleet_client.h"
#include "admin/fleet/report.h"

namespace dyad::fleet {

Time get_time();

// Returns when `rollout` has ended. `image` is the contents of the image file, for an upgrade.
void run_rollout(
    Rollout& rollout, FleetClient& client, std::string_view image,
    const std::function<void()>& on_state_change = [] {});

// Also rolls back the affected waves after a regression, and writes the report.
StatusOr<Report> run_operation(FleetClient& client, const RolloutOptions& options,
                               std::string_view image, const std::string& report_path_prefix);

// Returns a line for each array that could be upgraded, but not activated afterwards.
std::string format_later_obstacles(const Rollout& rollout);

}  // namespace dyad::fleet
