// An old store may have volumes whose deletion the drives record
// (enclosure/server/deleted_volumes.h).
#pragma once

#include "enclosure/server/storage.h"

namespace dyad::drive_repair {

// Applies the recorded deletions to `table`, and returns the reservations that it has removed.
std::vector<VolumeId> apply_deletions(const enclosure::Drives& drives, ReservationTable& table);

}  // namespace dyad::drive_repair
