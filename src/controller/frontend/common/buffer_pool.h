#pragma once

#include <array>
#include <utility>
#include <vector>

#include "common/base/limits.h"

namespace dyad {

class BufferPool;

// Uninitialized memory that returns to its pool on destruction. Destroy it on the pool's thread and
// before the pool. Any thread may use its bytes.
class Buffer {
 public:
  Buffer() = default;
  Buffer(Buffer&& other) noexcept
      : pool_(std::exchange(other.pool_, nullptr)), bytes_(std::exchange(other.bytes_, {})) {}
  Buffer& operator=(Buffer&& other) noexcept {
    Buffer previous(std::move(other));
    std::swap(pool_, previous.pool_);
    std::swap(bytes_, previous.bytes_);
    return *this;
  }
  ~Buffer() { reset(); }

  std::byte* data() const { return bytes_.data(); }
  size_t size() const { return bytes_.size(); }
  MutableBytes get_bytes() const { return bytes_; }
  inline void reset();

 private:
  friend class BufferPool;
  Buffer(BufferPool& pool, MutableBytes bytes) : pool_(&pool), bytes_(bytes) {}

  BufferPool* pool_ = nullptr;
  MutableBytes bytes_;
};

// One thread's cache of data buffers, in power-of-two size classes. It limits the memory that it
// retains; its callers limit the memory in use.
class BufferPool {
 public:
  explicit BufferPool(size_t max_retained_bytes = 8 * mib)
      : max_retained_bytes_(max_retained_bytes) {}
  BufferPool(const BufferPool&) = delete;
  BufferPool& operator=(const BufferPool&) = delete;
  ~BufferPool() { shrink_to(0); }

  // Returns a buffer aligned to a cache line. `byte_count` is at most max_transfer_bytes.
  Buffer acquire(size_t byte_count);

  size_t get_retained_bytes() const { return retained_bytes_; }

  // Returns the memory that a buffer of `byte_count` bytes occupies.
  static constexpr size_t get_capacity_bytes(size_t byte_count) {
    return byte_count <= sector_bytes ? sector_bytes : std::bit_ceil(byte_count);
  }

 private:
  friend class Buffer;
  static constexpr size_t class_count = std::bit_width(max_transfer_bytes / sector_bytes);

  void release(MutableBytes bytes);
  void shrink_to(size_t byte_count);
  void check_invariants() const;

  size_t max_retained_bytes_;
  size_t retained_bytes_ = 0;
  size_t next_evicted_class_ = 0;
  std::array<std::vector<std::byte*>, class_count> free_lists_;
};

inline void Buffer::reset() {
  if (pool_ != nullptr) {
    std::exchange(pool_, nullptr)->release(std::exchange(bytes_, {}));
  }
}

}  // namespace dyad
