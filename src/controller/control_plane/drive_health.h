// What the enclosure's inventory and free space mean for the status and for an upgrade.
#pragma once

#include "common/protocol/enclosure.pb.h"
#include "common/protocol/obstacle.h"
#include "controller/control_plane/control_plane.h"

namespace dyad {

std::string_view get_health_name(wire::DriveInventory::Health health);

// It is empty while the enclosure is unreachable, and with the enclosure of release 1.2.0.
const wire::DriveInventory& get_drive_inventory(const ArrayView& view);
// Returns the drive space of a volume, if the enclosure has measured it.
std::optional<uint64_t> find_used_bytes(const ArrayView& view, const wire::VolumeConfig& volume);

// Returns the device of each drive. The drives of one block device report the same path.
std::vector<uint32_t> list_device_indexes(const wire::DriveInventory& inventory);

// Returns an entry for each drive that is not healthy, and one if writes wait for drive space.
upgrade::Obstacles find_drive_faults(const ArrayView& view);

}  // namespace dyad
