// Blocking administrative calls to a lab array's enclosure. They bypass the link proxy.
#pragma once

#include "common/format/reservation.h"
#include "lab/array/lab_array.h"

namespace dyad::lab {

// Changes the cap on all drives' write rate until the enclosure restarts. 0 removes it.
Status override_drive_write_rate(const LabArray& array, uint64_t bytes_per_second);
// Changes it for later starts too. The enclosure need not be running.
Status set_drive_write_rate(const LabArray& array, uint64_t bytes_per_second);

Status reload_drive_faults(const LabArray& array);

StatusOr<ReservationTable> read_reservation_table(const LabArray& array);

}  // namespace dyad::lab
