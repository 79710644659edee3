#include "controller/datapath/cache/frame_pool.h"

namespace dyad {

FramePool::FramePool(size_t frame_count)
    : records_(allocate_large_array<CachedRecord>(frame_count)), next_batches_(frame_count) {}

void FramePool::push_batch(CachedRecord& first, size_t frame_count) {
  const FrameIndex frame = get_frame(first);
  free_count_.fetch_add(frame_count, std::memory_order_relaxed);
  Top top = top_.load();
  do {
    next_batches_[frame].store(top.frame, std::memory_order_relaxed);
  } while (!top_.compare_exchange_weak(top, {frame, top.change_count + 1}));
}

CachedRecord* FramePool::pop_batch(size_t frame_count) {
  for (Top top = top_.load(); top.frame != no_frame;) {
    const FrameIndex next = next_batches_[top.frame].load(std::memory_order_relaxed);
    if (top_.compare_exchange_weak(top, {next, top.change_count + 1})) {
      free_count_.fetch_sub(frame_count, std::memory_order_relaxed);
      return &get_record(top.frame);
    }
  }
  return nullptr;
}

}  // namespace dyad
