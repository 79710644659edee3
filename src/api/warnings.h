#pragma once

#include "control/control_plane.h"
#include "upgrade/obstacle.h"

namespace dyad::api {

// Returns the problems that the array's state does not show.
upgrade::Obstacles find_warnings(const ArrayView& view);

}  // namespace dyad::api
