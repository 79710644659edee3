#pragma once

#include "controller/control_plane/control_plane.h"

namespace dyad {

// Counts the lost blocks that the online controllers report, and names one by volume and offset.
// Returns an empty string if there is none.
std::string describe_lost_blocks(const ArrayView& view);

}  // namespace dyad
