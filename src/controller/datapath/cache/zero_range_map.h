#pragma once

#include <absl/container/btree_set.h>

#include <array>

#include "common/format/record.h"

namespace dyad {

// For each page of a volume, the LSNs of the zero_range records that cover it.
//
// A range is stored as at most 2 * level_count aligned blocks of 2^level pages. So the cost of an
// operation does not depend on how many other ranges it overlaps.
class ZeroRangeMap {
 public:
  // Records may be added and removed in any order.
  void add(const RecordDescriptor& descriptor);
  void remove(const RecordDescriptor& descriptor);
  // Returns the highest that does not exceed `max_lsn`, or 0.
  Lsn find_lsn(uint64_t page_index, Lsn max_lsn = UINT64_MAX) const;
  bool is_empty() const { return used_level_mask_ == 0; }

 private:
  static constexpr size_t level_count = 32;  // A record covers less than 2^32 pages.

  uint32_t used_level_mask_ = 0;
  // For each level, the block indexes with their LSNs.
  std::array<absl::btree_set<std::pair<uint64_t, Lsn>>, level_count> levels_;
};

}  // namespace dyad
