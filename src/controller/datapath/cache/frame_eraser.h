// Removes a deleted volume's data from the cache file.
//
// Freeing a record clears only its descriptor, and a record that reuses the frame may cover only
// some of its sectors. So any frame can hold data of any volume, and a deletion marks them all.
// Each shard then zeroes the unused sectors of the marked frames that it holds, until none is left.
// The header records an unfinished erasure, so that the next boot repeats it.
#pragma once

#include "controller/datapath/cache/shard_cache.h"

namespace dyad {

// Starts an erasure. The deleted volume's records must have been freed.
void request_erasure(const CacheFile& file, FramePool& pool);

// One shard's part of an erasure.
class FrameEraser {
 public:
  explicit FrameEraser(ShardCache& cache) : cache_(cache) {}

  bool is_erasing() const { return cache_.file.get_header().get_erase_request_count() != 0; }

  // Erases the sectors of the record's frame that the record does not use.
  void erase_around_record(const CachedRecord& record);
  // Erases a slice of the free frames of this shard and of the pool.
  void erase_free_frames();
  void finish_if_complete();

 private:
  // Returns whether the frame was marked.
  bool erase_frame(const CachedRecord& record, size_t used_offset, size_t used_bytes);
  // Erases up to `max_count` marked frames of a free list, and returns their count.
  size_t erase_list(const CachedRecord* first, size_t max_count);

  ShardCache& cache_;
};

}  // namespace dyad
