// A replacement drive holds zeros, which a block without a checksum reads as, and a rollback
// removes every checksum. So the allocation map must list the drive's blocks as lost before a
// controller starts.
#pragma once

#include "enclosure/server/drive_file.h"
#include "enclosure/server/stored_state.h"

namespace dyad::drive_repair {

// Returns the sectors that a replacement drive must have filled with ones, because zeros would hide
// the loss. They include the flags for record_replaced_drives.
StatusOr<std::vector<DriveRange>> list_invalid_sectors(const ReservationTable& table);

// Durably lists the written pages of flagged drives as lost, and then clears the flags.
// It can be repeated after an interruption.
Status record_replaced_drives(const ReservationTable& table,
                              std::span<const std::unique_ptr<enclosure::DriveFile>> drives);

}  // namespace dyad::drive_repair
