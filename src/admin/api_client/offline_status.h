#pragma once

#include "common/config/profile.h"
#include "common/protocol/management.h"

namespace dyad::api {

// Returns the status document of an array that does not answer. A figure that only a controller
// knows is null.
Json describe_unreachable_array(const Profile& profile, const Status& cause);

// Replaces the cause and remedy in the status document `status` if no online controller can read
// the array's format level. The client makes this diagnosis because such firmware predates it.
void diagnose_unreadable_format(Json& status);

}  // namespace dyad::api
