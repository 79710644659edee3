#pragma once

#include "cache/frame_allocator.h"
#include "cache/page_index.h"

namespace dyad {

// The part of the cache that the volumes of one shard share.
struct ShardCache {
  ShardCache(const CacheFile& cache_file, FramePool& frame_pool, FrameBudget budget,
             uint32_t shard_count)
      : file(cache_file),
        pool(frame_pool),
        frames(frame_pool, budget),
        // Volumes are skewed, so a shard may hold several times its even share.
        index(frame_pool.get_frame_count() / divide_round_up(shard_count, 2)) {}

  CacheFile file;
  FramePool& pool;
  FrameAllocator frames;
  PageIndex index;
};

}  // namespace dyad
