// The keys and values of the block map.
#pragma once

#include "controller/store/format/block_pointer.h"

namespace dyad {

// A volume with its snapshots and clones. It is the ID of its first volume, and so never reused.
using FamilyId = uint32_t;
// A node in a family's tree of versions. A child's number is above its parent's.
using VersionId = uint32_t;
constexpr VersionId first_version_id = 1;

struct MapKey {
  uint64_t block_index = 0;  // In pages.
  FamilyId family_id = 0;
  VersionId version_id = 0;

  bool operator==(const MapKey&) const = default;
  // The versions of one block are adjacent.
  std::strong_ordering operator<=>(const MapKey& other) const {
    if (family_id != other.family_id) {
      return family_id <=> other.family_id;
    }
    return block_index != other.block_index ? block_index <=> other.block_index
                                            : version_id <=> other.version_id;
  }
};
static_assert(sizeof(MapKey) == 16 && WireStruct<MapKey>);

struct MapValue {
  BlockPointer pointer;  // Null if every sector is lost.
  // Bit i is set if sector i had no readable copy when it was stored. It gives a media error.
  uint8_t lost_sectors = 0;
  // Reserved for compression. 0 stands for a whole page.
  uint16_t stored_bytes = 0;

  bool operator==(const MapValue&) const = default;
};

// What a segment's summary says about one page. The owner of a stream that holds no host data
// chooses the meaning of `key`.
struct SummaryEntry {
  MapKey key;
  BlockAddress address;
  uint64_t checksum = 0;

  bool operator==(const SummaryEntry&) const = default;
};

}  // namespace dyad
