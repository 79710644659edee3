#include "common/format/volume_layout.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace dyad {
namespace {

using DrivePages = std::set<std::pair<uint32_t, uint64_t>>;

void add_pages(DrivePages& pages, const DriveRange& range) {
  for (uint64_t offset = 0; offset < range.length_bytes; offset += page_bytes) {
    ASSERT_TRUE(pages.emplace(range.drive_index, range.offset_bytes + offset).second);
  }
}

TEST(VolumeLayout, ARangeMapsToTheSamePagesAsItsPrefixes) {
  const VolumeLayout layout{
      .extents = {{100 * stripe_unit_bytes, stripe_unit_bytes}, {0, 2 * stripe_unit_bytes}}};
  constexpr uint64_t page_count = 3 * stripe_bytes / page_bytes;
  std::mt19937 random(1);
  for (int round = 0; round < 100; ++round) {
    const uint64_t first_page = random() % page_count;
    const uint64_t start = first_page * page_bytes;
    const uint64_t end = start + (1 + random() % (page_count - first_page)) * page_bytes;
    DrivePages expected;
    for (uint64_t address = start; address < end; address += page_bytes) {
      add_pages(expected, layout.map_prefix(address, page_bytes));
    }
    DrivePages actual;
    for (const DriveRange& range : layout.map_range(start, end - start)) {
      add_pages(actual, range);
    }
    ASSERT_TRUE(actual == expected) << start << " to " << end;
  }
}

}  // namespace
}  // namespace dyad
