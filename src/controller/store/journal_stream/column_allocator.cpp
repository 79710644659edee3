#include "controller/store/journal_stream/column_allocator.h"

#include <algorithm>

#include "common/base/check.h"
#include "controller/store/journal_stream/aligned_group.h"

namespace dyad::journal_stream {

bool ColumnAllocator::avoid_columns(ColumnSet avoided_columns) {
  if (column_count_ - avoided_columns.count() <= parity_count_) {
    return false;
  }
  columns_.clear();
  for (uint32_t column_index = 0; column_index < column_count_; ++column_index) {
    if (!avoided_columns[column_index]) {
      columns_.push_back(column_index);
    }
  }
  sort_columns();
  return true;
}

uint32_t ColumnAllocator::get_capacity_bytes() const {
  uint64_t capacity_bytes = 0;
  for (uint32_t width = 1; width <= get_max_width(); ++width) {
    const uint64_t body_bytes =
        subtract_saturating(get_max_fragment_bytes(width), sizeof(FragmentHeader));
    capacity_bytes = std::max(capacity_bytes, width * body_bytes);
  }
  return capacity_bytes;
}

GroupLocation ColumnAllocator::allocate_group(uint32_t payload_bytes, uint32_t command_cost_bytes) {
  GroupLocation location{.group_index = group_count_++,
                         .payload_bytes = payload_bytes,
                         .parity_count = static_cast<uint8_t>(parity_count_)};
  uint64_t lowest_cost = UINT64_MAX;
  for (uint32_t width = 1; width <= get_max_width(); ++width) {
    const uint64_t fragment_bytes = round_up(
        divide_round_up(payload_bytes, width) + sizeof(FragmentHeader), limits_.alignment_bytes);
    const uint64_t cost = (width + parity_count_) * (fragment_bytes + command_cost_bytes);
    if (fragment_bytes <= get_max_fragment_bytes(width) && cost < lowest_cost) {
      lowest_cost = cost;
      location.width = width;
      location.fragment_sector_count = fragment_bytes / sector_bytes;
    }
  }
  CHECK_GT(location.width, 0);
  for (uint32_t index = 0; index < location.get_fragment_count(); ++index) {
    uint32_t& end_offset = end_offsets_[columns_[index]];
    location.column_indexes[index] = columns_[index];
    location.sector_offsets[index] = end_offset / sector_bytes;
    end_offset += location.get_fragment_bytes();
  }
  // An avoided column keeps up with the others, so that a scan can move along all of them at once.
  const uint32_t floor_offset =
      subtract_saturating(location.get_end_offset_bytes(), limits_.max_fragment_bytes);
  for (uint32_t& end_offset : end_offsets_) {
    end_offset = std::max(end_offset, floor_offset);
  }
  sort_columns();
  return location;
}

uint32_t ColumnAllocator::get_aligned_page_capacity() const {
  const uint32_t max_fragment_bytes =
      std::min(limits_.max_fragment_bytes, limits_.unit_bytes - get_aligned_offset_bytes());
  return columns_.size() == column_count_ ? count_aligned_pages(max_fragment_bytes, get_max_width())
                                          : 0;
}

GroupLocation ColumnAllocator::allocate_aligned_group(uint32_t page_count) {
  CHECK(page_count > 0 && page_count <= get_aligned_page_capacity());
  const uint32_t offset_bytes = get_aligned_offset_bytes();
  const uint32_t fragment_bytes = get_aligned_fragment_bytes(page_count, get_max_width());
  GroupLocation location{
      .group_index = group_count_++,
      .fragment_sector_count = static_cast<uint16_t>(fragment_bytes / sector_bytes),
      .width = static_cast<uint8_t>(get_max_width()),
      .parity_count = static_cast<uint8_t>(parity_count_)};
  location.payload_bytes = location.width * location.get_body_bytes();
  for (uint32_t index = 0; index < column_count_; ++index) {
    location.column_indexes[index] = index;
    location.sector_offsets[index] = offset_bytes / sector_bytes;
  }
  end_offsets_.fill(offset_bytes + fragment_bytes);
  sort_columns();
  return location;
}

uint32_t ColumnAllocator::get_aligned_offset_bytes() const {
  return round_up(std::ranges::max(end_offsets_), page_bytes);
}

uint32_t ColumnAllocator::get_max_fragment_bytes(uint32_t width) const {
  const uint32_t longest_column_bytes = end_offsets_[columns_[width + parity_count_ - 1]];
  return std::min(limits_.max_fragment_bytes, limits_.unit_bytes - longest_column_bytes);
}

void ColumnAllocator::sort_columns() {
  std::ranges::sort(columns_, {}, [this](uint8_t column_index) {
    return std::pair(end_offsets_[column_index], column_index);
  });
}

}  // namespace dyad::journal_stream
