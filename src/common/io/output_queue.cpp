#include "common/io/output_queue.h"

#include <algorithm>
#include <climits>

#include "common/base/check.h"

namespace dyad {

MutableBytes OutputQueue::append_space(size_t byte_count) {
  if (copied_.is_empty()) {
    // Consecutive batches have similar sizes, so this avoids growing the buffer by steps.
    copied_.reserve(std::max(byte_count, last_consumed_copy_bytes_));
  }
  const MutableBytes space = copied_.reserve(byte_count);
  copied_.commit(byte_count);
  return space;
}

void OutputQueue::append_shared(Bytes data, std::shared_ptr<const void> owner) {
  CHECK(!data.empty());
  shared_parts_.push_back({copied_.get_size() - preceding_bytes_, data, std::move(owner)});
  preceding_bytes_ = copied_.get_size();
  shared_bytes_ += data.size();
}

size_t OutputQueue::gather_prefix(size_t max_bytes, std::vector<iovec>& parts) const {
  parts.clear();
  size_t total_bytes = 0;
  // Returns whether there is room for more.
  const auto add_part = [&](Bytes data) {
    if (const size_t byte_count = std::min(data.size(), max_bytes - total_bytes); byte_count > 0) {
      parts.push_back({const_cast<std::byte*>(data.data()), byte_count});
      total_bytes += byte_count;
    }
    return total_bytes < max_bytes && parts.size() < IOV_MAX;
  };
  Bytes copied = copied_.get_bytes();
  for (const SharedPart& part : shared_parts_) {
    if (!add_part(copied.first(part.preceding_bytes)) || !add_part(part.data)) {
      return total_bytes;
    }
    copied = copied.subspan(part.preceding_bytes);
  }
  add_part(copied);
  return total_bytes;
}

void OutputQueue::consume(size_t byte_count) {
  CHECK_LE(byte_count, get_size());
  size_t copied_bytes = 0;
  while (byte_count > 0 && !shared_parts_.empty()) {
    SharedPart& part = shared_parts_.front();
    const size_t preceding_bytes = std::min(byte_count, part.preceding_bytes);
    const size_t data_bytes = std::min(byte_count - preceding_bytes, part.data.size());
    part.preceding_bytes -= preceding_bytes;
    part.data = part.data.subspan(data_bytes);
    copied_bytes += preceding_bytes;
    shared_bytes_ -= data_bytes;
    byte_count -= preceding_bytes + data_bytes;
    if (part.data.empty()) {
      shared_parts_.pop_front();
    }
  }
  preceding_bytes_ -= copied_bytes;
  last_consumed_copy_bytes_ = copied_bytes + byte_count;
  copied_.consume(last_consumed_copy_bytes_);
  DCHECK_LE(preceding_bytes_, copied_.get_size());
  DCHECK_EQ(shared_parts_.empty(), shared_bytes_ == 0);
}

}  // namespace dyad
