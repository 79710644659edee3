// GET LBA STATUS: one step of the volume's report of its mapped ranges.
#pragma once

#include "controller/frontend/scsi/task.h"

namespace dyad::scsi {

// Returns the command's outcome, or nullopt after setting up its volume request.
std::optional<Outcome> start_lba_status(Task& task, const CatalogVolume& volume);
// Call it once that request has succeeded.
void report_lba_status(const Task& task, const CatalogVolume& volume, ParameterData& data);

}  // namespace dyad::scsi
