#pragma once

#include "controller/datapath/cache/frame_allocator.h"
#include "controller/datapath/cache/prefetcher.h"

namespace dyad {

// The part of the cache that the volumes of one shard share.
struct ShardCache {
  ShardCache(const CacheFile& cache_file, FramePool& frame_pool, FrameBudget budget,
             uint32_t shard_count)
      : file(cache_file),
        pool(frame_pool),
        frames(frame_pool, budget),
        // Volumes are skewed, so a shard may hold several times its even share.
        index(frame_pool.get_frame_count() / divide_round_up(shard_count, 2)),
        shared_frame_count(
            subtract_saturating(frame_pool.get_frame_count(), shard_count * budget.get_floor())) {}

  // Returns how much of the space beyond the shards' floors is in use.
  uint32_t get_usage_percent() const {
    return subtract_saturating(
        100, 100 * pool.get_free_count() / std::max<size_t>(shared_frame_count, 1));
  }

  CacheFile file;
  FramePool& pool;
  FrameAllocator frames;
  PageIndex index;
  Prefetcher prefetcher{file, pool, index};
  const size_t shared_frame_count;
};

}  // namespace dyad
