#include "common/io/byte_queue.h"

#include <algorithm>

#include "common/base/check.h"

namespace dyad {
namespace {

constexpr size_t min_capacity = 8 * kib;
constexpr size_t max_shrunk_bytes = 32 * kib;
// A free list accepts a buffer while it holds less than this.
constexpr size_t free_list_bytes = mib;
constexpr size_t max_pooled_capacity = mib;

// Rounding the largest message and its header to a power of two would double its memory.
size_t compute_capacity(size_t required_bytes) {
  return required_bytes > max_pooled_capacity
             ? round_up(required_bytes, max_pooled_capacity / 4)
             : std::bit_ceil(std::max(required_bytes, min_capacity));
}

}  // namespace

ByteQueuePool::Buffer ByteQueuePool::acquire(size_t capacity) {
  std::vector<Buffer>& free_list = free_buffers_[std::countr_zero(capacity)];
  if (capacity > max_pooled_capacity || free_list.empty()) {
    return std::make_unique_for_overwrite<std::byte[]>(capacity);
  }
  Buffer buffer = std::move(free_list.back());
  free_list.pop_back();
  return buffer;
}

void ByteQueuePool::release(Buffer buffer, size_t capacity) {
  std::vector<Buffer>& free_list = free_buffers_[std::countr_zero(capacity)];
  if (capacity <= max_pooled_capacity && free_list.size() * capacity < free_list_bytes) {
    free_list.push_back(std::move(buffer));
  }
}

void ByteQueue::append(Bytes data) {
  std::copy(data.begin(), data.end(), reserve(data.size()).begin());
  commit(data.size());
}

void ByteQueue::consume(size_t byte_count) {
  CHECK(byte_count <= get_size());
  begin_ += byte_count;
  if (is_empty()) {
    clear();
  }
}

void ByteQueue::clear() {
  if (buffer_) {
    pool_.release(std::move(buffer_), capacity_);
  }
  capacity_ = begin_ = end_ = 0;
}

void ByteQueue::shrink() {
  if (is_empty()) {
    clear();
  } else if (get_size() <= max_shrunk_bytes && capacity_ > 2 * max_shrunk_bytes) {
    reallocate(get_size());
  }
}

void ByteQueue::swap(ByteQueue& other) noexcept {
  std::swap(buffer_, other.buffer_);
  std::swap(capacity_, other.capacity_);
  std::swap(begin_, other.begin_);
  std::swap(end_, other.end_);
}

void ByteQueue::make_space(size_t byte_count) {
  const size_t size = get_size();
  // Compaction never moves more bytes than were consumed since the last one.
  if (size <= begin_ && size + byte_count <= capacity_) {
    std::memcpy(buffer_.get(), buffer_.get() + begin_, size);
    begin_ = 0;
    end_ = size;
  } else {
    reallocate(size + std::max(byte_count, size));
  }
}

void ByteQueue::reallocate(size_t required_bytes) {
  ByteQueue replacement(pool_);
  replacement.capacity_ = compute_capacity(required_bytes);
  replacement.buffer_ = pool_.acquire(replacement.capacity_);
  replacement.append(get_bytes());
  swap(replacement);
}

}  // namespace dyad
