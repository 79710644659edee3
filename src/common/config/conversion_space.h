// Whether the drives have room for a conversion, and in which order. While a volume is copied, it
// has its whole extents and its written blocks in the store. All figures are estimates: a copy that
// runs out of space is cancelled, and loses nothing.
#pragma once

#include "common/config/conversion_edits.h"

namespace dyad {

struct DataUsage {
  uint64_t store_bytes = 0;  // Live in the partitions.
  // Of the volumes that are served from extents: their written blocks that the store lacks. A
  // volume without an entry counts with its size.
  std::map<VolumeId, uint64_t> uncopied_bytes;

  uint64_t get_uncopied_bytes(const wire::VolumeConfig& volume) const;
};

// Returns how much of each drive the volume has, or would have, at format level 3.
uint64_t compute_home_drive_bytes(const wire::VolumeConfig& volume);

// Returns how much of each drive a new journal pool takes.
uint64_t compute_pool_drive_bytes(const wire::ArrayConfig& config);

// Returns false if the volumes in extents would fit a new store even if they were full.
bool is_conversion_space_scarce(const wire::ArrayConfig& config, uint64_t drive_bytes);

// Returns the indexes of the volumes whose copy has yet to begin, in the order that needs the least
// space. `config` has a store.
std::vector<int> list_conversion_order(const wire::ArrayConfig& config, const DataUsage& usage,
                                       ConversionDirection direction);

// Returns how much drive space, of all drives together, is missing at the worst point of that
// order. The copies that have begun come first.
uint64_t compute_missing_bytes(const wire::ArrayConfig& config, const DataUsage& usage,
                               ConversionDirection direction);

}  // namespace dyad
