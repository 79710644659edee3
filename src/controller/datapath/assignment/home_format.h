#pragma once

#include <vector>

#include "common/base/ids.h"
#include "common/format/extent.h"

namespace dyad {

// The metadata that protects a volume's home extents. Below format level 3 there is none.
struct HomeFormat {
  std::vector<Extent> metadata_extents;
  uint32_t checksum_seed = 0;  // The CRC32C of the volume's UUID.
  bool predates_map = false;   // The volume may have been written before it had metadata.
  bool has_map = false;        // The recovery record has enabled the metadata.
  Lsn unjournaled_lsn = 0;     // Only caches hold the records up to this one.
  // A recovery with data loss has dropped such records, and no checkpoint has passed them.
  bool has_dropped_records = false;
};

}  // namespace dyad
