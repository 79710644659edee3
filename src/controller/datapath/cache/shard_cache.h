#pragma once

#include "controller/datapath/cache/cleanup_queue.h"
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
            subtract_saturating(frame_pool.get_frame_count(), shard_count * budget.get_floor())),
        write_floor_frame_count(shard_count * budget.write_frame_count),
        shard_count(shard_count) {}

  // Returns how much of the space beyond the shards' floors is in use.
  uint32_t get_usage_percent() const {
    return subtract_saturating(
        100, 100 * pool.get_free_count() / std::max<size_t>(shared_frame_count, 1));
  }

  // Returns how many of the controller's frames are free, outside the mirror reserves. It assumes
  // that the other shards hold as many as this one.
  size_t estimate_free_frame_count() const {
    return pool.get_free_count() + shard_count * frames.get_available_count();
  }

  CacheFile file;
  FramePool& pool;
  FrameAllocator frames;
  PageIndex index;
  Prefetcher prefetcher{file, pool, index};
  CleanupQueue cleanup;
  uint64_t released_record_count = 0;  // By checkpoints, since the boot.
  size_t stored_record_count = 0;      // Without the journal-only records.
  const size_t shared_frame_count;
  const size_t write_floor_frame_count;  // What all shards keep for their largest write.
  const uint32_t shard_count;
};

}  // namespace dyad
