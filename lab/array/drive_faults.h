// Faults of one drive of a lab array. The enclosure need not be running.
#pragma once

#include "common/protocol/drive_faults.h"
#include "lab/array/lab_array.h"

namespace dyad::lab {

// The fault lasts until it is replaced, also through restarts of the enclosure.
Status set_drive_fault(const LabArray& array, uint32_t drive_index, DriveFault fault);
// Overwrites the allocated parts of the drive's file with random bytes, except for its label.
Status corrupt_drive(const ArrayLayout& layout, uint32_t drive_index);

// These two delete the drive's file, and replace it with a blank one. Both end its DriveFault.
Status remove_drive(const LabArray& array, uint32_t drive_index);
Status insert_blank_drive(const LabArray& array, uint32_t drive_index);

}  // namespace dyad::lab
