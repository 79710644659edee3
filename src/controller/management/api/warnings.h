#pragma once

#include "common/protocol/obstacle.h"
#include "controller/control_plane/control_plane.h"

namespace dyad::api {

// Returns the problems that the array's state does not show.
upgrade::Obstacles find_warnings(const ArrayView& view);
// A part of those.
void add_snapshot_warnings(const ArrayView& view, upgrade::Obstacles& warnings);

}  // namespace dyad::api
