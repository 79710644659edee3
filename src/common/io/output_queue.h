#pragma once

#include <sys/uio.h>

#include <list>
#include <memory>
#include <vector>

#include "common/io/byte_queue.h"

namespace dyad {

// A stream's unsent output: a FIFO queue of copied bytes, and of references to shared bytes.
class OutputQueue {
 public:
  explicit OutputQueue(ByteQueuePool& pool) : copied_(pool) {}

  size_t get_size() const { return copied_.get_size() + shared_bytes_; }
  bool is_empty() const { return get_size() == 0; }

  // Appends `byte_count` uninitialized bytes.
  MutableBytes append_space(size_t byte_count);
  // Retains `owner` until `data`, which is not empty, has been consumed.
  void append_shared(Bytes data, std::shared_ptr<const void> owner);

  // Sets `parts` to a prefix of at most `max_bytes` in at most IOV_MAX parts, and returns its size.
  size_t gather_prefix(size_t max_bytes, std::vector<iovec>& parts) const;
  void consume(size_t byte_count);
  void clear() {
    consume(get_size());
    last_consumed_copy_bytes_ = 0;
  }

 private:
  struct SharedPart {
    size_t preceding_bytes = 0;  // The copied bytes between the previous shared part and this one.
    Bytes data;
    std::shared_ptr<const void> owner;
  };

  ByteQueue copied_;
  std::list<SharedPart> shared_parts_;
  size_t shared_bytes_ = 0;
  size_t preceding_bytes_ = 0;  // The sum over shared_parts_.
  size_t last_consumed_copy_bytes_ = 0;
};

}  // namespace dyad
