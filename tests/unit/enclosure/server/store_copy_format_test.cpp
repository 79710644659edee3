#include "enclosure/server/store_copy_format.h"

#include <gtest/gtest.h>

#include "enclosure/server/drive_layout.h"
#include "enclosure/server/extent_set.h"
#include "support/store_updates.h"

namespace dyad::enclosure {
namespace {

struct TestLog {
  explicit TestLog(std::mt19937_64& random) {
    StoredState state{.enclosure_id = 7};
    for (uint64_t count = 1 + random() % 40; count > 0; --count) {
      const StateUpdate update = draw_state_update(random, state);
      const AlignedBuffer record = encode_copy_record(
          bytes.empty() ? make_snapshot(state, update) : update, state.enclosure_id);
      apply_update(update, state);
      states_by_offset[bytes.size()] = state;
      bytes += view_text(std::as_bytes(std::span(record)));
    }
  }

  std::string bytes;
  std::map<uint64_t, StoredState> states_by_offset;  // After the record that begins there.
};

std::optional<StoredState> load_area(std::string area) {
  area.resize(mib);
  const auto log = read_copy_log(area.size(), [&](uint64_t offset, MutableBytes output) {
    std::memcpy(output.data(), &area.at(offset), output.size());
    return Status();
  });
  return decode_copy_log(view_bytes(log.value()));
}

TEST(StoreCopyFormat, GivesTheLastStateAlsoOverAnEarlierLog) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    std::string area = TestLog(random).bytes;
    const TestLog log(random);
    area.replace(0, log.bytes.size(), log.bytes);
    const std::optional<StoredState> state = load_area(area);
    ASSERT_TRUE(state && are_states_equal(*state, log.states_by_offset.rbegin()->second)) << seed;
  }
}

TEST(StoreCopyFormat, EndsBeforeADamagedRecord) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    TestLog log(random);
    const auto damaged = std::next(log.states_by_offset.begin(),
                                   static_cast<ptrdiff_t>(random() % log.states_by_offset.size()));
    Bytes record = view_bytes(log.bytes).subspan(damaged->first);
    const size_t used_bytes =
        sizeof(CopyRecordHeader) + take_struct<CopyRecordHeader>(record)->payload_bytes;
    log.bytes[damaged->first + random() % used_bytes] ^= 1;
    const std::optional<StoredState> state = load_area(log.bytes);
    ASSERT_EQ(state.has_value(), damaged != log.states_by_offset.begin()) << seed;
    ASSERT_TRUE(!state || are_states_equal(*state, std::prev(damaged)->second)) << seed;
  }
}

TEST(DriveLayouts, NeverOverlapOrMoveAsTheDrivesGrow) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const MediaGeometry geometry{(64 + random() % 64) * mib, static_cast<uint32_t>(seed % 25)};
    std::vector<uint64_t> sizes{geometry.get_initial_capacity() - random() % mib};
    while (random() % 4 != 0) {
      sizes.push_back(sizes.back() + 1 + random() % (9 * mib));
    }
    std::map<uint32_t, ExtentSet> used_by_medium;
    for (uint32_t index = 0; index < drive_count; ++index) {
      const DriveLayout layout = geometry.compute_layout(index, sizes);
      const DriveLayout earlier =
          geometry.compute_layout(index, std::span(sizes).first(1 + random() % sizes.size()));
      std::vector<Extent> extents{
          {layout.copy_offset, get_copy_bytes(geometry.drive_bytes)},
          {geometry.get_start_offset(index) + geometry.drive_bytes, page_bytes}};
      for (uint64_t offset = 0; offset < sizes.back(); offset += extents.back().length_bytes) {
        extents.push_back(layout.map_prefix({offset, UINT32_MAX}));
        ASSERT_GT(extents.back().length_bytes, 0) << seed;
        const Extent former = earlier.map_prefix({offset, UINT32_MAX});
        ASSERT_TRUE(former.length_bytes == 0 || former == extents.back()) << seed;
      }
      ExtentSet& used = used_by_medium[seed % 25 == 0 ? index : index % geometry.device_count];
      for (const Extent& extent : extents) {
        ASSERT_FALSE(used.overlaps(extent)) << seed;
        ASSERT_LE(extent.offset_bytes + extent.length_bytes, layout.medium_bytes) << seed;
        used.add_extent(extent);
      }
    }
  }
}

}  // namespace
}  // namespace dyad::enclosure
