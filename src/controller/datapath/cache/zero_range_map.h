#pragma once

#include <absl/container/btree_map.h>

#include <array>

#include "common/format/record.h"

namespace dyad {

// For each page of a volume, the highest LSN of a zero_range record that covers it.
//
// A range is stored as at most 2 * level_count aligned blocks of 2^level pages. So the cost of an
// operation does not depend on how many other ranges it overlaps.
class ZeroRangeMap {
 public:
  // Records may be added in any order.
  void add(const RecordDescriptor& descriptor);
  // Records must be removed in LSN order.
  void remove(const RecordDescriptor& descriptor);
  // Returns 0 if no record covers the page.
  Lsn find_lsn(uint64_t page_index) const;
  bool is_empty() const { return used_level_mask_ == 0; }

 private:
  static constexpr size_t level_count = 32;  // A record covers less than 2^32 pages.

  uint32_t used_level_mask_ = 0;
  // For each level, the LSNs by block index.
  std::array<absl::btree_map<uint64_t, Lsn>, level_count> levels_;
};

}  // namespace dyad
