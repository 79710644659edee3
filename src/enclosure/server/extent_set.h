#pragma once

#include <map>
#include <vector>

#include "common/format/extent.h"

namespace dyad::enclosure {

// A set of drive offsets. Except in contains(), an extent's end must not overflow.
class ExtentSet {
 public:
  ExtentSet() = default;
  explicit ExtentSet(const std::vector<Extent>& extents);

  void add_extent(const Extent& extent);
  void remove_extent(const Extent& extent);
  void add_all(const ExtentSet& other);
  void remove_all(const ExtentSet& other);

  bool empty() const { return ends_by_offset_.empty(); }
  bool contains(const Extent& extent) const;
  bool overlaps(const Extent& extent) const;
  ExtentSet get_intersection(const ExtentSet& other) const;
  std::vector<Extent> get_extents() const;
  // Requires !empty().
  Extent get_first_extent() const {
    const auto& [offset, end_offset] = *ends_by_offset_.begin();
    return {offset, end_offset - offset};
  }

 private:
  // No two ranges overlap or are adjacent.
  std::map<uint64_t, uint64_t> ends_by_offset_;
};

}  // namespace dyad::enclosure
