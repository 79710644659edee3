#pragma once

#include <vector>

#include "common/base/ids.h"
#include "common/format/extent.h"

namespace dyad {

// Whether a volume has an allocation map and checksums. It goes from `absent` through `allocated`
// to `added`, or is `original` from its creation.
enum class HomeMapState : uint8_t {
  absent,     // The volume has no metadata extents.
  allocated,  // It has them, and its owner may now enable them in the recovery record.
  added,      // They are enabled, and the volume may have been written before that.
  original,   // They are enabled, and have covered every write.
};

// The metadata that protects a volume's home extents. Below format level 3 there is none.
struct HomeFormat {
  HomeMapState map_state = HomeMapState::absent;
  std::vector<Extent> metadata_extents;
  uint32_t checksum_seed = 0;  // The CRC32C of the volume's UUID.
  Lsn unjournaled_lsn = 0;     // Only caches hold the records up to this one.
  // A recovery with data loss has dropped such records, and no checkpoint has passed them.
  bool has_dropped_records = false;
};

}  // namespace dyad
