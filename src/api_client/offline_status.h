#pragma once

#include "config/profile.h"
#include "wire/management.h"

namespace dyad::api {

// Returns the status document of an array that does not answer. A figure that only a controller
// knows is null.
Json describe_unreachable_array(const Profile& profile, const Status& cause);

}  // namespace dyad::api
