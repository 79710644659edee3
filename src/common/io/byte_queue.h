#pragma once

#include <array>
#include <memory>
#include <vector>

#include "common/base/bytes.h"

namespace dyad {

// One loop's bounded cache of uninitialized buffers, whose capacities are powers of two. The most
// recently released buffer is reused first, since it is the likeliest to be in the CPU's cache.
class ByteQueuePool {
 public:
  using Buffer = std::unique_ptr<std::byte[]>;

  Buffer acquire(size_t capacity);
  void release(Buffer buffer, size_t capacity);

 private:
  std::array<std::vector<Buffer>, 64> free_buffers_;  // Indexed by log2(capacity).
};

// A contiguous FIFO queue of bytes that holds no memory while it is empty. Appending costs
// amortized constant time per byte.
class ByteQueue {
 public:
  explicit ByteQueue(ByteQueuePool& pool) : pool_(pool) {}
  ~ByteQueue() { clear(); }

  size_t get_size() const { return end_ - begin_; }
  bool is_empty() const { return begin_ == end_; }
  Bytes get_bytes() const { return {buffer_.get() + begin_, get_size()}; }

  // Returns `byte_count` uninitialized bytes after the contents. commit() adds a prefix of them.
  MutableBytes reserve(size_t byte_count) {
    if (byte_count > capacity_ - end_) {
      make_space(byte_count);
    }
    return {buffer_.get() + end_, byte_count};
  }
  void commit(size_t byte_count) { end_ += byte_count; }

  void append(Bytes data);
  void consume(size_t byte_count);
  void clear();
  // Moves short contents out of a large buffer.
  void shrink();
  // Both queues must use the same pool.
  void swap(ByteQueue& other) noexcept;

 private:
  void make_space(size_t byte_count);
  void reallocate(size_t required_bytes);

  ByteQueuePool& pool_;
  ByteQueuePool::Buffer buffer_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace dyad
