// Chooses each group's width, fragment size and columns in an open segment. It does no I/O.
//
// Every column has its own end, and a group takes the shortest ones. So narrow groups fill all
// columns and load all drives alike.
#pragma once

#include <absl/container/inlined_vector.h>

#include "controller/store/journal_stream/group_format.h"

namespace dyad::journal_stream {

class ColumnAllocator {
 public:
  ColumnAllocator(const SegmentLayout& layout, const FragmentLimits& limits)
      : limits_(limits),
        column_count_(layout.get_column_count()),
        parity_count_(layout.parity_count) {
    avoid_columns({});
  }

  // Later groups use only the other columns. Returns false, and changes nothing, if those are too
  // few for a width of 1.
  bool avoid_columns(ColumnSet avoided_columns);
  // Returns the largest payload that the next group can have.
  uint32_t get_capacity_bytes() const;
  // `payload_bytes` is at most the capacity.
  GroupLocation allocate_group(uint32_t payload_bytes, uint32_t command_cost_bytes);
  // Returns the most whole pages that the next group can have if it is aligned.
  uint32_t get_aligned_page_capacity() const;
  // `page_count` is from 1 to that capacity.
  GroupLocation allocate_aligned_group(uint32_t page_count);

 private:
  uint32_t get_aligned_offset_bytes() const;
  uint32_t get_max_width() const { return columns_.size() - parity_count_; }
  uint32_t get_max_fragment_bytes(uint32_t width) const;
  void sort_columns();

  const FragmentLimits limits_;
  const uint32_t column_count_;
  const uint32_t parity_count_;
  std::array<uint32_t, max_column_count> end_offsets_{};
  absl::InlinedVector<uint8_t, max_column_count> columns_;  // The usable ones, shortest first.
  uint32_t group_count_ = 0;
};

}  // namespace dyad::journal_stream
