// SCSI and iSCSI fields are big-endian, unaligned, and from 1 to 8 bytes wide.
#pragma once

#include <array>
#include <vector>

#include "common/base/bytes.h"

namespace dyad::scsi {

template <size_t Width>
class BigEndian {
 public:
  using Value = std::conditional_t<(Width > 4), uint64_t, uint32_t>;

  BigEndian() = default;
  // Keeps the low `Width` bytes.
  BigEndian(uint64_t value) {
    const uint64_t swapped = __builtin_bswap64(value << unused_bit_count);
    std::memcpy(bytes_.data(), &swapped, Width);
  }

  operator Value() const {
    uint64_t swapped = 0;
    std::memcpy(&swapped, bytes_.data(), Width);
    return static_cast<Value>(__builtin_bswap64(swapped) >> unused_bit_count);
  }

 private:
  static constexpr size_t unused_bit_count = 64 - 8 * Width;

  std::array<std::byte, Width> bytes_{};
};

// `bytes` must contain the field.
template <size_t Width>
BigEndian<Width>::Value load_field(Bytes bytes, size_t offset) {
  BigEndian<Width> field;
  std::memcpy(&field, &bytes[offset], Width);
  return field;
}

// Builds a command's parameter data from front to back.
class ParameterData {
 public:
  Bytes get_bytes() const { return bytes_; }
  size_t size() const { return bytes_.size(); }

  void add_bytes(Bytes bytes) { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }
  void add_zeros(size_t byte_count) { resize(size() + byte_count); }
  // Truncates, or pads with zeros.
  void resize(size_t byte_count) { bytes_.resize(byte_count); }

  template <size_t Width>
  void add_field(uint64_t value) {
    add_bytes(view_struct(BigEndian<Width>(value)));
  }

  // Stores, in the field at `offset`, the count of bytes from `start_offset` to the end.
  template <size_t Width>
  void set_length_field(size_t offset, size_t start_offset) {
    const BigEndian<Width> field(size() - start_offset);
    std::memcpy(&bytes_[offset], &field, Width);
  }

 private:
  std::vector<std::byte> bytes_;
};

}  // namespace dyad::scsi
