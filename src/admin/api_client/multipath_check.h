// Before release 1.3.0, a controller that is about to restart answers NOT READY to every iSCSI
// session for up to 3 s. That firmware also runs the gates of its upgrade, so the client checks.
#pragma once

#include <optional>

#include "common/base/ids.h"
#include "common/protocol/management.h"
#include "common/protocol/obstacle.h"

namespace dyad::api {

// Returns an obstacle for each host in the status document `status` that may get I/O errors when
// `slot` restarts, or both controllers if that is empty.
upgrade::Obstacles find_multipath_obstacles(const Json& status, std::optional<Slot> slot = {});

}  // namespace dyad::api
