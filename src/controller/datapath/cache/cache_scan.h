#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "controller/datapath/cache/shard_cache.h"

namespace dyad {

struct VolumePlacement {
  uint32_t volume_index = 0;
  uint32_t shard_index = 0;
};

// Finds the records in a cache file at boot. It reads descriptors only. Every shard runs each
// phase on its own core, and all finish one phase before any begins the next.
class CacheScan {
 public:
  // Records of volumes that are not in `placements` are freed.
  CacheScan(const CacheFile& file, FramePool& pool, FrameBudget budget, uint32_t shard_count,
            absl::flat_hash_map<VolumeId, VolumePlacement> placements);

  // Phase 1: sorts an equal part of the file's frames by volume.
  void scan_part(uint32_t shard_index);

  // Phase 2: gives the shard its free frames, at least enough to reach its floor.
  void release_free_frames(uint32_t shard_index, FrameAllocator& frames) const;
  // Phase 2: returns one volume's records in LSN order.
  std::vector<CachedRecord*> collect_records(uint32_t volume_index);

 private:
  struct Part {
    std::vector<FrameIndex> free_frames;
    std::vector<std::vector<std::pair<Lsn, FrameIndex>>> records_by_volume;
    std::vector<size_t> record_counts_by_shard;
  };

  void retire_deleted_volumes();
  void mark_changing_volumes_damaged();
  size_t count_missing_frames(uint32_t shard_index) const;

  CacheFile file_;
  FramePool& pool_;
  const FrameBudget budget_;
  const absl::flat_hash_map<VolumeId, VolumePlacement> placements_;
  std::vector<Part> parts_;
  std::once_flag damage_marked_;
};

}  // namespace dyad
