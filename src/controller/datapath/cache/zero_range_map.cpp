#include "controller/datapath/cache/zero_range_map.h"

#include <bit>

namespace dyad {
namespace {

// Calls visit(level, block_index) for the fewest aligned blocks that make up the record's range.
template <typename Visitor>
void visit_blocks(const RecordDescriptor& descriptor, Visitor visit) {
  const uint64_t end_page_index = descriptor.get_end_page_index();
  for (uint64_t page_index = descriptor.page_index; page_index < end_page_index;) {
    const int level = std::countr_zero(page_index | std::bit_floor(end_page_index - page_index));
    visit(level, page_index >> level);
    page_index += uint64_t{1} << level;
  }
}

}  // namespace

void ZeroRangeMap::add(const RecordDescriptor& descriptor) {
  visit_blocks(descriptor, [&](int level, uint64_t block_index) {
    levels_[level].emplace(block_index, descriptor.lsn);
    used_level_mask_ |= 1U << level;
  });
}

void ZeroRangeMap::remove(const RecordDescriptor& descriptor) {
  visit_blocks(descriptor, [&](int level, uint64_t block_index) {
    auto& blocks = levels_[level];
    blocks.erase({block_index, descriptor.lsn});
    if (blocks.empty()) {
      used_level_mask_ &= ~(1U << level);
    }
  });
}

Lsn ZeroRangeMap::find_lsn(uint64_t page_index, Lsn max_lsn) const {
  Lsn lsn = 0;
  for (uint32_t mask = used_level_mask_; mask != 0; mask &= mask - 1) {
    const int level = std::countr_zero(mask);
    const auto& blocks = levels_[level];
    const auto end = blocks.upper_bound({page_index >> level, max_lsn});
    if (end != blocks.begin() && std::prev(end)->first == page_index >> level) {
      lsn = std::max(lsn, std::prev(end)->second);
    }
  }
  return lsn;
}

}  // namespace dyad
