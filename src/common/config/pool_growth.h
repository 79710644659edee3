// The growth of the store into drives that have become larger, as a pure edit. The geometry stays,
// so the pool gains regions, which the partitions request as they fill.
#pragma once

#include "common/config/store_config.h"

namespace dyad {

// Uses as much of `drive_bytes` as max_region_count allows. It changes nothing if it fails, as when
// the pool would gain no region.
Status grow_pool(wire::ArrayConfig& config, uint64_t drive_bytes);

}  // namespace dyad
