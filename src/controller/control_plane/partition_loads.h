#pragma once

#include "common/config/store_edits.h"
#include "controller/control_plane/control_plane.h"

namespace dyad {

// Returns an entry for each partition, from the reports of the controllers that are online.
PartitionLoads measure_partition_loads(const ArrayView& view);

}  // namespace dyad
