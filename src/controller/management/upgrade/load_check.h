#pragma once

#include "common/protocol/obstacle.h"
#include "controller/control_plane/control_plane.h"

namespace dyad::upgrade {

// Adds load_too_high if one controller may not carry the present load while its partner restarts.
void check_load(const ArrayView& view, Obstacles& obstacles);

}  // namespace dyad::upgrade
