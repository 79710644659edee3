// Keeps a change without "force" from failing the I/O of a connected host.
#pragma once

#include "controller/control_plane/control_plane.h"

namespace dyad::api {

// Fails if `next_config` takes a volume, or its last iSCSI path, from a host that has a live path
// or may have one that `view` does not list.
Status check_connected_hosts_keep_access(const ArrayView& view,
                                         const wire::ArrayConfig& next_config);

// Fails if a host that maps `volume` is connected, or may be.
Status check_no_host_connected(const ArrayView& view, const wire::VolumeConfig& volume);

}  // namespace dyad::api
