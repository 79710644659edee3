// How stored structures refer to a page. Only the segment table knows the drives, so a rebuild
// changes no pointer. The checksum is in the pointer, so a lost, stale or misdirected write fails
// it (rule S4).
#pragma once

#include <compare>

#include "common/base/limits.h"
#include "controller/store/format/store_checksum.h"

namespace dyad {

// Private to one partition. 0 is no segment.
using SegmentId = uint32_t;
constexpr SegmentId max_segment_id = (1U << 27) - 1;

struct BlockAddress {
  uint64_t sector_offset : 16 = 0;  // In the column's unit.
  uint64_t column_index : 5 = 0;
  uint64_t generation : 16 = 0;  // Of the segment.
  uint64_t segment_id : 27 = 0;

  bool is_null() const { return segment_id == 0; }
  uint32_t get_offset_bytes() const { return static_cast<uint32_t>(sector_offset) * sector_bytes; }
  // The pages of one column have ascending values.
  uint64_t to_bits() const { return std::bit_cast<uint64_t>(*this); }
  // Returns the address of the next page in the column.
  BlockAddress get_successor() const {
    BlockAddress successor = *this;
    successor.sector_offset += page_bytes / sector_bytes;
    return successor;
  }

  bool operator==(const BlockAddress& other) const { return to_bits() == other.to_bits(); }
  auto operator<=>(const BlockAddress& other) const { return to_bits() <=> other.to_bits(); }
};

struct BlockPointer {
  BlockAddress address;
  uint64_t checksum = 0;  // Of the stored page, which for host data is the ciphertext.

  bool is_null() const { return address.is_null(); }
  bool operator==(const BlockPointer&) const = default;
};
static_assert(sizeof(BlockPointer) == 16 && WireStruct<BlockPointer>);

}  // namespace dyad
