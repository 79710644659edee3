#include "lab/history/written_ranges.h"

#include <set>

#include "common/base/fast_random.h"
#include "support/status_assertions.h"

namespace dyad::history {
namespace {

TEST(WrittenRanges, CoverExactlyTheWrittenSectorsOfEachVolume) {
  constexpr uint64_t base_sector = uint64_t{1} << 36;
  std::array histories{MemoryHistory("first", {.volumes = {{1, "vol1"}, {2, "vol2"}}}),
                       MemoryHistory("second", {.volumes = {{2, "vol2"}, {1, "vol1"}}})};
  std::set<std::pair<uint64_t, uint64_t>> expected_sectors;
  FastRandom random(1);
  for (int count = 0; count < 5000; ++count) {
    MemoryHistory& history = histories.at(random.draw_below(2));
    const Operation operation{.type = static_cast<OperationType>(random.draw_below(4)),
                              .volume_index = static_cast<uint32_t>(random.draw_below(2)),
                              .first_sector = base_sector + random.draw_below(10'000),
                              .sector_count = 1 + static_cast<uint32_t>(random.draw_below(16))};
    history.record_operation(operation);
    for (uint64_t index = 0;
         operation.type == OperationType::write && index < operation.sector_count; ++index) {
      expected_sectors.emplace(history.get_header().volumes[operation.volume_index].key,
                               operation.first_sector + index);
    }
  }

  const std::array<const HistorySource*, 2> sources{&histories.front(), &histories.back()};
  ASSERT_OK_AND_ASSIGN(const WrittenVolumes volumes, collect_written_ranges(sources));

  std::set<std::pair<uint64_t, uint64_t>> sectors;
  for (const auto& [key, volume] : volumes) {
    uint64_t previous_end = 0;
    for (const auto [begin, end] : volume.intervals) {
      EXPECT_GT(begin, std::exchange(previous_end, end));
      for (uint64_t sector = begin; sector < end; ++sector) {
        sectors.emplace(key, sector);
      }
    }
  }
  EXPECT_EQ(sectors, expected_sectors);
}

}  // namespace
}  // namespace dyad::history
