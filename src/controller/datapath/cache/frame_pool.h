#pragma once

#include <atomic>
#include <vector>

#include "common/base/check.h"
#include "common/base/large_array.h"
#include "controller/datapath/cache/cache_file.h"
#include "controller/datapath/cache/cached_record.h"
#include "controller/datapath/cache/frame_set.h"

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

  // One journal replay at a time may wait for frames. The shards then donate single frames to it.
  bool try_begin_replay_wait() { return !has_waiting_replay_.exchange(true); }
  void end_replay_wait() { has_waiting_replay_ = false; }
  bool has_waiting_replay() const { return has_waiting_replay_.load(std::memory_order_relaxed); }
  void push_donated_frame(CachedRecord& frame) { push_on_stack(frame, donation_stack_index); }
  // Returns null if there is none.
  CachedRecord* pop_donated_frame() { return pop_from_stack(donation_stack_index); }

  // Lends one batch to `visit`. Repeated calls reach every batch, and return false between rounds.
  template <typename Visitor>
  bool visit_next_batch(Visitor visit) {
    uint32_t stack_index = push_stack_index_.load();
    CachedRecord* batch = pop_from_stack(1 - stack_index);
    if (batch == nullptr) {
      push_stack_index_.compare_exchange_strong(stack_index, 1 - stack_index);
      return false;
    }
    visit(*batch);
    push_on_stack(*batch, push_stack_index_.load());
    return true;
  }
  // The frames that may hold data of a deleted volume.
  FrameSet& get_frames_to_erase() { return frames_to_erase_; }

  void check_invariants() const { DCHECK_LE(get_free_count(), get_frame_count()); }

 private:
  struct alignas(8) Top {
    FrameIndex frame;
    uint32_t change_count;  // Prevents ABA.
  };
  static constexpr FrameIndex no_frame = ~FrameIndex{0};
  static constexpr uint32_t donation_stack_index = 2;

  void push_on_stack(CachedRecord& first, uint32_t stack_index);
  CachedRecord* pop_from_stack(uint32_t stack_index);

  LargeArray<CachedRecord> records_;
  std::vector<std::atomic<FrameIndex>> next_batches_;
  FrameSet frames_to_erase_;
  std::atomic<bool> has_waiting_replay_ = false;
  // Batches are pushed on one of the first two stacks. The other holds those that a round has not
  // visited yet.
  alignas(64) std::array<std::atomic<Top>, 3> tops_{Top{.frame = no_frame}, Top{.frame = no_frame},
                                                    Top{.frame = no_frame}};
  std::atomic<uint32_t> push_stack_index_ = 0;
  std::atomic<size_t> free_count_ = 0;
};

}  // namespace dyad
