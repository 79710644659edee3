#include <gtest/gtest.h>

#include <map>

#include "common/base/fast_random.h"
#include "controller/store/map_format/leaf_filter.h"
#include "controller/store/map_format/page_builder.h"

namespace dyad {
namespace {

// The seed chooses the widths of positions and versions, and whether there are attributes.
MapSlice draw_slice(FastRandom& random) {
  const uint64_t position_limit = max_map_position >> (1 + random.draw_below(63));
  const uint64_t version_limit = UINT32_MAX >> random.draw_below(32);
  const bool has_attributes = random.draw_below(2) == 0;
  const auto draw_version = [&] {
    return static_cast<VersionId>(1 + random.draw_below(version_limit));
  };
  std::map<std::pair<MapPosition, VersionId>, MapEntry> entries;
  for (uint64_t count = random.draw_below(700); count > 0; --count) {
    const uint64_t bits = random.draw_bits();
    const MapEntry entry{random.draw_below(position_limit),
                         {std::bit_cast<BlockAddress>(random.draw_bits()), random.draw_bits()},
                         draw_version(),
                         std::bit_cast<EntryAttributes>(has_attributes ? uint32_t(bits) : 0U)};
    entries[entry.get_order()] = entry;
  }
  MapSlice slice;
  for (const auto& [order, entry] : entries) {
    slice.entries.push_back(entry);
  }
  for (uint64_t count = random.draw_below(512) >> random.draw_below(10); count > 0; --count) {
    const MapPosition first = random.draw_below(position_limit);
    slice.ranges.push_back({{first, first + random.draw_below(position_limit)},
                            draw_version(),
                            static_cast<RangeKind>(1 + random.draw_below(3))});
  }
  slice.normalize_ranges();
  return slice;
}

void decode_leaf(TreeNode leaf, MapSlice& decoded) {
  ASSERT_EQ(leaf.reference.leaf_count, leaf.unwritten_pages.size());
  MapSlice records;
  for (MapPage& page : leaf.unwritten_pages) {
    page.header.continuation.address.segment_id = page.header.continuation_count;
    ASSERT_TRUE(page.is_well_formed() && page.matches(leaf.reference));
    ASSERT_TRUE(page.append_records(records));
    leaf.reference = page.get_continuation();
  }
  for (const MapEntry& entry : records.entries) {
    ASSERT_TRUE(leaf.filter.empty() || may_contain(view_bytes(leaf.filter), entry.position));
  }
  decoded.append(records);
}

TEST(MapPage, DecodesTheRecordsThatWereEncoded) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    FastRandom random(seed);
    const MapSlice slice = draw_slice(random);
    MapSlice decoded;
    MapPosition next_position = 0;

    for (const LeafPlan& plan : plan_leaves(slice, SIZE_MAX)) {
      ASSERT_GE(plan.interval.first, std::exchange(next_position, plan.interval.last + 1));
      decode_leaf(encode_leaf(plan, SIZE_MAX), decoded);
    }

    // Ranges are repeated in each leaf that they overlap.
    EXPECT_LE(decoded.get_record_count(), 3 * slice.get_record_count()) << "seed=" << seed;
    decoded.normalize_ranges();
    ASSERT_EQ(decoded, slice) << "seed=" << seed;
  }
}

TEST(MapPage, RefusesALeafWithAnyFieldOutOfRange) {
  const std::vector<MapEntry> entries{{10, {}, 1}, {20, {}, 2}};
  const MapPage valid_page = encode_leaf({{10, 20}, entries}, SIZE_MAX).unwritten_pages.front();
  ASSERT_TRUE(valid_page.is_well_formed());
  const std::vector<void (*)(MapPage&)> mutations{
      [](MapPage& page) { ++page.header.format; },
      [](MapPage& page) { page.header.entry_count = 300; },
      [](MapPage& page) { page.header.range_count = 1; },
      [](MapPage& page) { page.header.position_bytes = 9; },
      [](MapPage& page) { page.header.continuation_count = 1; },
      [](MapPage& page) { page.header.max_version_id = 1; },
      [](MapPage& page) { page.header.interval.last = 19; },
      [](MapPage& page) { std::swap(page.payload[0], page.payload[1]); }};

  for (size_t index = 0; index < mutations.size(); ++index) {
    MapPage page = valid_page;
    mutations[index](page);
    EXPECT_FALSE(page.is_well_formed()) << "index=" << index;
  }
}

}  // namespace
}  // namespace dyad
