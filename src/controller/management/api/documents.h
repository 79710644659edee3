// The JSON documents of the management API. docs/api.md describes their members.
#pragma once

#include "common/protocol/management.h"
#include "common/protocol/obstacle.h"
#include "controller/control_plane/control_plane.h"

namespace dyad::api {

Json describe_array(const ArrayView& view);
Json describe_controller(const ArrayView& view, Slot slot);
Json describe_volume(const ArrayView& view, const wire::VolumeConfig& volume);
Json describe_volumes(const ArrayView& view);
Json describe_drives(const ArrayView& view);
// Includes the names of the host's volumes, which describe_array omits.
// A brief document has no `luns`, and no `volumes` for a host that maps all of them.
Json describe_host(const ArrayView& view, const wire::HostConfig& host, bool is_brief = false);

Json describe_upgrade(const ArrayView& view);
Json describe_image(const wire::FirmwareImage& image);
Json describe_obstacles(const upgrade::Obstacles& obstacles);

}  // namespace dyad::api
