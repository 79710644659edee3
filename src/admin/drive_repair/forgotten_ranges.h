// An old store may have forgotten a resize. The drives then have data and map states beyond the
// volume's end, where the next resize expects zeros.
#pragma once

#include "enclosure/server/drive_file.h"
#include "enclosure/server/stored_state.h"

namespace dyad::drive_repair {

// Makes everything beyond the end of each volume in `table` read as zeros, durably. It can be
// repeated after an interruption.
Status clear_forgotten_ranges(const ReservationTable& table,
                              std::span<const std::unique_ptr<enclosure::DriveFile>> drives);

}  // namespace dyad::drive_repair
