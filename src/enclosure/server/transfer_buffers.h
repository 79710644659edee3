#pragma once

#include <array>
#include <bit>
#include <vector>

#include "common/base/limits.h"
#include "common/format/extent.h"

namespace dyad::enclosure {

// Memory that O_DIRECT accepts on every supported device.
struct alignas(page_bytes) AlignedPage {
  std::array<std::byte, page_bytes> bytes;
};
using AlignedBuffer = std::vector<AlignedPage>;

inline MutableBytes view_buffer(AlignedBuffer& buffer, size_t byte_count) {
  return std::as_writable_bytes(std::span(buffer)).first(byte_count);
}

// One reactor's reusable buffers for reads and writes that outlive their message.
class TransferBuffers {
 public:
  // `byte_count` is from 1 to stripe_unit_bytes.
  AlignedBuffer take_buffer(size_t byte_count) {
    const size_t page_count = std::bit_ceil(divide_round_up(byte_count, page_bytes));
    std::vector<AlignedBuffer>& buffers = free_buffers_[std::countr_zero(page_count)];
    if (buffers.empty()) {
      return AlignedBuffer(page_count);
    }
    AlignedBuffer buffer = std::move(buffers.back());
    buffers.pop_back();
    return buffer;
  }

  void return_buffer(AlignedBuffer buffer) {
    std::vector<AlignedBuffer>& buffers = free_buffers_[std::countr_zero(buffer.size())];
    if (buffers.size() * buffer.size() * page_bytes < max_free_bytes_per_size) {
      buffers.push_back(std::move(buffer));
    }
  }

 private:
  static constexpr size_t max_free_bytes_per_size = 16 * mib;

  // Indexed by the logarithm of the page count.
  std::array<std::vector<AlignedBuffer>, std::bit_width(stripe_unit_bytes / page_bytes)>
      free_buffers_;
};

}  // namespace dyad::enclosure
