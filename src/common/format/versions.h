// The versions of every wire and stored format that this build speaks.
#pragma once

#include <cstdint>

namespace dyad {

struct VersionRange {
  uint16_t min = 0;
  uint16_t max = 0;

  constexpr bool contains(uint32_t version) const { return min <= version && version <= max; }
};

constexpr VersionRange enclosure_protocol_versions{.min = 1, .max = 3};
constexpr VersionRange mirror_protocol_versions{.min = 5, .max = 5};

// The format level covers the system volume, recovery records, the journal and the cache file.
// common/format/features.h lists what each level adds.
constexpr VersionRange format_levels{.min = 1, .max = 4};
// A rollback lowers the format level no further. Lower levels only open and activate.
constexpr uint32_t min_rollback_format_level = 3;

}  // namespace dyad
