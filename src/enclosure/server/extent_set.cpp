#include "enclosure/server/extent_set.h"

namespace dyad::enclosure {

ExtentSet::ExtentSet(const std::vector<Extent>& extents) {
  for (const Extent& extent : extents) {
    add_extent(extent);
  }
}

void ExtentSet::add_extent(const Extent& extent) {
  if (extent.length_bytes == 0) {
    return;
  }
  remove_extent(extent);
  uint64_t end = extent.offset_bytes + extent.length_bytes;
  auto next = ends_by_offset_.lower_bound(end);
  if (next != ends_by_offset_.end() && next->first == end) {
    end = next->second;
    next = ends_by_offset_.erase(next);
  }
  if (next != ends_by_offset_.begin() && std::prev(next)->second == extent.offset_bytes) {
    std::prev(next)->second = end;
  } else {
    ends_by_offset_.emplace_hint(next, extent.offset_bytes, end);
  }
}

void ExtentSet::remove_extent(const Extent& extent) {
  const uint64_t end = extent.offset_bytes + extent.length_bytes;
  while (overlaps(extent)) {
    const auto last = std::prev(ends_by_offset_.lower_bound(end));
    if (last->second > end) {
      ends_by_offset_.emplace(end, last->second);
    }
    if (last->first < extent.offset_bytes) {
      last->second = extent.offset_bytes;
    } else {
      ends_by_offset_.erase(last);
    }
  }
}

void ExtentSet::add_all(const ExtentSet& other) {
  for (const auto& [offset, end] : other.ends_by_offset_) {
    add_extent({offset, end - offset});
  }
}

void ExtentSet::remove_all(const ExtentSet& other) {
  for (const auto& [offset, end] : other.ends_by_offset_) {
    remove_extent({offset, end - offset});
  }
}

bool ExtentSet::contains(const Extent& extent) const {
  const auto next = ends_by_offset_.upper_bound(extent.offset_bytes);
  if (next == ends_by_offset_.begin()) {
    return false;
  }
  const uint64_t end = std::prev(next)->second;
  return extent.offset_bytes <= end && extent.length_bytes <= end - extent.offset_bytes;
}

bool ExtentSet::overlaps(const Extent& extent) const {
  const auto next = ends_by_offset_.lower_bound(extent.offset_bytes + extent.length_bytes);
  return extent.length_bytes > 0 && next != ends_by_offset_.begin() &&
         std::prev(next)->second > extent.offset_bytes;
}

ExtentSet ExtentSet::get_intersection(const ExtentSet& other) const {
  ExtentSet difference = *this;
  difference.remove_all(other);
  ExtentSet intersection = *this;
  intersection.remove_all(difference);
  return intersection;
}

std::vector<Extent> ExtentSet::get_extents() const {
  std::vector<Extent> extents;
  extents.reserve(ends_by_offset_.size());
  for (const auto& [offset, end] : ends_by_offset_) {
    extents.push_back({offset, end - offset});
  }
  return extents;
}

}  // namespace dyad::enclosure
