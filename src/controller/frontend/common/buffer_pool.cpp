#include "controller/frontend/common/buffer_pool.h"

#include <new>

#include "common/base/check.h"

namespace dyad {
namespace {

constexpr std::align_val_t buffer_alignment{64};

size_t get_class_index(size_t capacity_bytes) {
  return static_cast<size_t>(std::countr_zero(capacity_bytes / sector_bytes));
}

}  // namespace

Buffer BufferPool::acquire(size_t byte_count) {
  CHECK(byte_count <= max_transfer_bytes);
  const size_t capacity_bytes = get_capacity_bytes(byte_count);
  std::vector<std::byte*>& free_list = free_lists_[get_class_index(capacity_bytes)];
  if (free_list.empty()) {
    auto* data = static_cast<std::byte*>(::operator new(capacity_bytes, buffer_alignment));
    return {*this, {data, byte_count}};
  }
  std::byte* data = free_list.back();
  free_list.pop_back();
  retained_bytes_ -= capacity_bytes;
  return {*this, {data, byte_count}};
}

void BufferPool::release(MutableBytes bytes) {
  const size_t capacity_bytes = get_capacity_bytes(bytes.size());
  free_lists_[get_class_index(capacity_bytes)].push_back(bytes.data());
  retained_bytes_ += capacity_bytes;
  shrink_to(max_retained_bytes_);
  DEBUG_ONLY(check_invariants());
}

void BufferPool::check_invariants() const {
  DCHECK_LE(retained_bytes_, max_retained_bytes_);
  size_t listed_bytes = 0;
  for (size_t index = 0; index < class_count; ++index) {
    listed_bytes += free_lists_[index].size() * (size_t{sector_bytes} << index);
  }
  DCHECK_EQ(listed_bytes, retained_bytes_);
}

// Evicts from the classes in rotation, so that a class that is no longer used empties.
void BufferPool::shrink_to(size_t byte_count) {
  while (retained_bytes_ > byte_count) {
    std::vector<std::byte*>& free_list = free_lists_[next_evicted_class_];
    if (!free_list.empty()) {
      ::operator delete(free_list.back(), buffer_alignment);
      free_list.pop_back();
      retained_bytes_ -= size_t{sector_bytes} << next_evicted_class_;
    }
    next_evicted_class_ = (next_evicted_class_ + 1) % class_count;
  }
}

}  // namespace dyad
