// Translates the commands that address blocks into volume requests, one request at a time.
#pragma once

#include "controller/frontend/common/catalog.h"
#include "controller/frontend/scsi/task.h"

namespace dyad::scsi {

// Validates the CDB and fills task.plan.
Outcome plan_block_command(Task& task, const CatalogVolume& volume, uint32_t transfer_limit_bytes);

// Both return the command's outcome, or nullopt after setting up its next volume request. The first
// is for a task whose data has arrived, and the second for one whose request has succeeded.
std::optional<Outcome> start_block_command(Task& task, const CatalogVolume& volume);
std::optional<Outcome> continue_block_command(Task& task);

}  // namespace dyad::scsi
