// The conversion between format levels 3 and 4, in the status.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "common/protocol/obstacle.h"
#include "controller/control_plane/control_plane.h"
#include "controller/management/api/request_fields.h"

namespace dyad::api {

// Returns null unless volumes have yet to be converted, in either direction.
Json describe_conversion(const ArrayView& view);
// Adds what keeps the conversion into the store from continuing. A rollback has its own obstacles.
void add_conversion_warnings(const ArrayView& view, upgrade::Obstacles& warnings);

}  // namespace dyad::api
