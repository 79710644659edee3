// One shard's free frames.
//
// A shard gives frames back to the pool only above the floor of its budget, so once its own dirty
// data is destaged it can always admit the largest write and grant its partner the whole mirror
// window. No shard waits on another for space.
#pragma once

#include "controller/datapath/cache/frame_pool.h"

namespace dyad {

struct FrameBudget {
  explicit constexpr FrameBudget(uint32_t transfer_limit_bytes)
      : write_frame_count(transfer_limit_bytes / page_bytes + 1),
        mirror_window_frame_count(write_frame_count + write_frame_count / 4 + 4) {}

  constexpr size_t get_floor() const { return write_frame_count + mirror_window_frame_count; }

  // Writes leave this many frames and credits to the barriers of snapshots.
  constexpr size_t get_barrier_frame_count() const { return write_frame_count / 4 + 1; }

  // Each shard can hold almost a batch above its floor. That must total less than the mirror
  // window, which a journal replay draws on, or records that fit one controller might not fit the
  // other.
  constexpr size_t get_batch_size() const { return divide_round_up(mirror_window_frame_count, 64); }

  // Returns the size of a cache file that holds `cache_bytes` of dirty data.
  constexpr uint64_t get_file_frame_count(uint64_t cache_bytes, uint32_t shard_count) const {
    return std::max(cache_bytes / page_bytes, shard_count * write_frame_count) +
           shard_count * mirror_window_frame_count;
  }

  size_t write_frame_count;          // What the largest unaligned write needs.
  size_t mirror_window_frame_count;  // What is set aside for the partner's records.
};

class FrameAllocator {
 public:
  FrameAllocator(FramePool& pool, FrameBudget budget) : pool_(pool), budget_(budget) {}

  const FrameBudget& get_budget() const { return budget_; }
  // Returns whether `frame_count` frames outside the mirror reserve can be allocated now.
  bool ensure_available(size_t frame_count);
  // Returns how many of them the shard holds without the pool.
  size_t get_available_count() const { return free_count_ - mirror_reserve_; }
  CachedRecord& allocate();
  void release(CachedRecord& record);
  // Returns the free list. Releases leave its first two frames in place, so they can be prefetched.
  const CachedRecord* get_next_frame() const { return free_frames_; }

  size_t get_mirror_reserve() const { return mirror_reserve_; }
  bool is_mirror_reserve_full() const {
    return mirror_reserve_ == budget_.mirror_window_frame_count;
  }
  // Makes one frame of the mirror reserve available.
  void draw_from_mirror_reserve();
  // While local writes wait for space, they keep half of the frames freed since the last call.
  // With `may_append_barriers`, it also leaves the barriers' frames.
  void replenish_mirror_reserve(bool may_append_barriers = false);

  // Call it after a checkpoint has released a frame. It gives every second one to a waiting replay,
  // as long as the shard's free frames and its `stored_record_count` cover its floor.
  void donate_frame_if_due(size_t stored_record_count);
  // Makes one more frame available, a donated one or one from the pool. Returns false if there is
  // none.
  bool acquire_replay_frame();
  // Takes the donated frames that no replay waits for any more.
  void collect_unused_donations();

  // Returns whether local writes or a journal replay wait for frames.
  bool is_exhausted() const { return is_exhausted_ || pool_.has_waiting_replay(); }
  // Records whether local writes are left waiting for space.
  void set_exhausted(bool is_exhausted);

  void check_invariants() const;

 private:
  void push_frame(CachedRecord& record);
  CachedRecord& pop_frame(CachedRecord*& link);
  CachedRecord*& skip_prefetched_frames();

  FramePool& pool_;
  const FrameBudget budget_;
  CachedRecord* free_frames_ = nullptr;
  size_t free_count_ = 0;
  size_t mirror_reserve_ = 0;
  size_t local_share_ = 0;
  bool is_exhausted_ = false;
  bool is_donation_due_ = false;
};

}  // namespace dyad
