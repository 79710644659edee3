#pragma once

#include "controller/datapath/cache/volume_log.h"
#include "controller/frontend/common/range_report.h"

namespace dyad {

// Applies the log's committed writes and discards to `report`, which has the store's mapped ranges
// from `first_page_index` on. To bound its work, it may lower the report's end.
void apply_cached_ranges(VolumeLog& log, uint64_t first_page_index, RangeReport& report);

}  // namespace dyad
