// What the enclosure's inventory and free space mean for the status and for an upgrade.
#pragma once

#include "common/format/drive_mask.h"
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

// Returns the drives that are out of use.
DriveMask find_unused_drives(const ArrayView& view);
// Returns the drives that the enclosure finds faulty, or that a controller's reads bypass.
DriveMask find_unavailable_drives(const ArrayView& view);
// Returns those that the enclosure finds faulty: they hang, or give errors.
DriveMask find_dead_drives(const ArrayView& view);
// Returns the enclosure's verdict. Where that is milder, it is "failed" for a drive that is out of
// use, and "slow" for one that reads bypass.
std::string_view describe_drive_health(const ArrayView& view, uint32_t drive_index);
// Returns "in-use", "out-of-use" or "abandoned".
std::string_view describe_drive_use(const ArrayView& view, uint32_t drive_index);

// Returns an entry for each drive that is not healthy, and one if writes wait for drive space.
upgrade::Obstacles find_drive_faults(const ArrayView& view, DriveMask ignored_drives = {});

}  // namespace dyad
