#include "controller/datapath/cache/frame_pool.h"

namespace dyad {

FramePool::FramePool(size_t frame_count)
    : records_(allocate_large_array<CachedRecord>(frame_count)),
      next_batches_(frame_count),
      frames_to_erase_(frame_count) {}

void FramePool::push_batch(CachedRecord& first, size_t frame_count) {
  free_count_.fetch_add(frame_count, std::memory_order_relaxed);
  push_on_stack(first, push_stack_index_.load());
  DEBUG_ONLY(check_invariants());
}

CachedRecord* FramePool::pop_batch(size_t frame_count) {
  const uint32_t push_index = push_stack_index_.load();
  for (const uint32_t stack_index : {push_index, 1 - push_index}) {
    if (CachedRecord* batch = pop_from_stack(stack_index)) {
      free_count_.fetch_sub(frame_count, std::memory_order_relaxed);
      return batch;
    }
  }
  return nullptr;
}

void FramePool::push_on_stack(CachedRecord& first, uint32_t stack_index) {
  const FrameIndex frame = get_frame(first);
  std::atomic<Top>& stack = tops_[stack_index];
  Top top = stack.load();
  do {
    next_batches_[frame].store(top.frame, std::memory_order_relaxed);
  } while (!stack.compare_exchange_weak(top, {frame, top.change_count + 1}));
}

CachedRecord* FramePool::pop_from_stack(uint32_t stack_index) {
  std::atomic<Top>& stack = tops_[stack_index];
  for (Top top = stack.load(); top.frame != no_frame;) {
    const FrameIndex next = next_batches_[top.frame].load(std::memory_order_relaxed);
    if (stack.compare_exchange_weak(top, {next, top.change_count + 1})) {
      return &get_record(top.frame);
    }
  }
  return nullptr;
}

}  // namespace dyad
