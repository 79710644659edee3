#include "controller/datapath/cache/frame_allocator.h"

namespace dyad {

bool FrameAllocator::ensure_available(size_t frame_count) {
  while (get_available_count() < frame_count) {
    CachedRecord* batch = pool_.pop_batch(budget_.get_batch_size());
    if (batch == nullptr) {
      return false;
    }
    while (batch != nullptr) {
      push_frame(*std::exchange(batch, batch->next));
    }
  }
  return true;
}

CachedRecord& FrameAllocator::allocate() {
  CHECK(get_available_count() > 0);
  return pop_frame(free_frames_);
}

void FrameAllocator::release(CachedRecord& record) {
  push_frame(record);
  if (free_count_ < budget_.get_floor() + budget_.get_batch_size()) {
    return;
  }
  CachedRecord* batch = nullptr;
  for (size_t index = 0; index < budget_.get_batch_size(); ++index) {
    CachedRecord& frame = pop_frame(skip_prefetched_frames());
    frame.next = std::exchange(batch, &frame);
  }
  pool_.push_batch(*batch, budget_.get_batch_size());
}

void FrameAllocator::draw_from_mirror_reserve() {
  CHECK(mirror_reserve_ > 0);
  --mirror_reserve_;
}

void FrameAllocator::replenish_mirror_reserve(bool may_append_barriers) {
  const size_t deficit = budget_.mirror_window_frame_count - mirror_reserve_;
  const size_t barrier_count = may_append_barriers ? budget_.get_barrier_frame_count() : 0;
  const size_t kept_count =
      std::clamp(local_share_, barrier_count, budget_.write_frame_count + barrier_count);
  ensure_available(kept_count + deficit);
  const size_t freed_count = subtract_saturating(get_available_count(), kept_count);
  mirror_reserve_ += std::min(deficit, is_exhausted_ ? (freed_count + 1) / 2 : freed_count);
}

void FrameAllocator::donate_frame_if_due(size_t stored_record_count) {
  if (!pool_.has_waiting_replay() || get_available_count() == 0 ||
      free_count_ + stored_record_count <= budget_.get_floor()) {
    return;
  }
  is_donation_due_ = !is_donation_due_;
  if (is_donation_due_) {
    pool_.push_donated_frame(pop_frame(skip_prefetched_frames()));
  }
}

bool FrameAllocator::acquire_replay_frame() {
  if (CachedRecord* frame = pool_.pop_donated_frame()) {
    push_frame(*frame);
    return true;
  }
  return ensure_available(get_available_count() + 1);
}

void FrameAllocator::collect_unused_donations() {
  while (CachedRecord* frame = pool_.has_waiting_replay() ? nullptr : pool_.pop_donated_frame()) {
    release(*frame);
  }
}

void FrameAllocator::set_exhausted(bool is_exhausted) {
  if (is_exhausted) {
    collect_unused_donations();  // A donation can race with the end of the replay's wait.
  }
  is_exhausted_ = is_exhausted;
  local_share_ = is_exhausted ? get_available_count() : 0;
  DEBUG_ONLY(check_invariants());
}

void FrameAllocator::check_invariants() const {
  DCHECK_EQ(free_frames_ == nullptr, free_count_ == 0);
  DCHECK_LE(mirror_reserve_, free_count_);
  DCHECK_LE(mirror_reserve_, budget_.mirror_window_frame_count);
}

void FrameAllocator::push_frame(CachedRecord& record) {
  record.next = std::exchange(skip_prefetched_frames(), &record);
  ++free_count_;
}

CachedRecord& FrameAllocator::pop_frame(CachedRecord*& link) {
  --free_count_;
  return *std::exchange(link, link->next);
}

CachedRecord*& FrameAllocator::skip_prefetched_frames() {
  return free_count_ > 2 ? free_frames_->next->next : free_frames_;
}

}  // namespace dyad
