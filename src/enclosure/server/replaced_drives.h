// A replacement drive holds zeros, which a block without a checksum reads as, and a rollback
// removes every checksum. So the allocation map must list the drive's blocks as lost before a
// controller starts.
#pragma once

#include "enclosure/server/drive_file.h"
#include "enclosure/server/stored_state.h"

namespace dyad::enclosure {

// Returns one sector of each drive for each volume with metadata. A replacement drive gets ones in
// them, which shows that record_replaced_drives has yet to handle it.
StatusOr<std::vector<DriveRange>> list_replacement_flag_sectors(const ReservationTable& table);

// Returns both header sectors of each journal segment. With ones in both, a replay knows that the
// segment is lost. With zeros, it would look unused.
StatusOr<std::vector<DriveRange>> list_segment_header_sectors(const ReservationTable& table);

// Durably lists the written pages of flagged drives as lost, and then clears the flags.
// It can be repeated after an interruption.
Status record_replaced_drives(const ReservationTable& table,
                              std::span<const std::unique_ptr<DriveFile>> drives);

}  // namespace dyad::enclosure
