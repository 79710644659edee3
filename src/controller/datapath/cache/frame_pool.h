#pragma once

#include <atomic>
#include <vector>

#include "common/base/large_array.h"
#include "controller/datapath/cache/cache_file.h"
#include "controller/datapath/cache/cached_record.h"

namespace dyad {

// The frames of the cache file, and a lock-free stack of the free ones that no shard holds. Frames
// move in batches, linked by `next`, so that shards rarely touch the same cache line.
class FramePool {
 public:
  explicit FramePool(size_t frame_count);

  size_t get_frame_count() const { return next_batches_.size(); }
  CachedRecord& get_record(FrameIndex frame) const { return records_[frame]; }
  FrameIndex get_frame(const CachedRecord& record) const {
    return static_cast<FrameIndex>(&record - records_.get());
  }

  // All batches have the same `frame_count`.
  void push_batch(CachedRecord& first, size_t frame_count);
  // Returns null if the pool is empty.
  CachedRecord* pop_batch(size_t frame_count);
  size_t get_free_count() const { return free_count_.load(std::memory_order_relaxed); }

 private:
  struct alignas(8) Top {
    FrameIndex frame;
    uint32_t change_count;  // Prevents ABA.
  };
  static constexpr FrameIndex no_frame = ~FrameIndex{0};

  LargeArray<CachedRecord> records_;
  std::vector<std::atomic<FrameIndex>> next_batches_;
  alignas(64) std::atomic<Top> top_{Top{.frame = no_frame}};
  std::atomic<size_t> free_count_ = 0;
};

}  // namespace dyad
