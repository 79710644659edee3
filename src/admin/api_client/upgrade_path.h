#pragma once

#include "common/protocol/management.h"
#include "common/protocol/obstacle.h"

namespace dyad::api {

// Returns an obstacle if the array with the status document `status` runs firmware before 1.3.0.
// That firmware cannot name the release to install, and its restart fails single-path iSCSI I/O,
// which only the client of release 1.3.0 checks.
upgrade::Obstacles find_upgrade_path_obstacles(const Json& status);

}  // namespace dyad::api
