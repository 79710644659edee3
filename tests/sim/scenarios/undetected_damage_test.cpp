// Damage that the array does not detect or contain. Each test is expected to fail at its last
// check.
#include <gtest/gtest-spi.h>

#include "common/base/checksum.h"
#include "sim/scenarios/home_scenario.h"
#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

TEST(KnownIssue, BlockWithoutAChecksumOnABlankDriveReadsAsZeros) {
  HomeScenario scenario(make_home_options(2));
  ASSERT_OK(scenario.write_home(tested_block));
  const DriveRange range = scenario.faults.locate_page(tested_block);
  scenario.faults.overwrite_range(range, std::vector<std::byte>(page_bytes));
  scenario.faults.allow_loss(tested_block);
  ASSERT_OK(scenario.change_owner());

  const history::WriteId contents = scenario.array.read_block(tested_block).value();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(contents, history::zero_contents), "zero_contents");
}

TEST(KnownIssue, RingReplaysOtherDataWithTheSameCrc32c) {
  SlowDestageScenario scenario(
      SlowDestageScenario::make_options(/*format_level=*/2, /*has_batteries=*/true));
  SimulatedArray& array = scenario.array;
  scenario.b.kill();
  ASSERT_OK(scenario.wait_for_mode(VolumeMode::solo));
  ASSERT_OK(array.write_block({}));
  scenario.a.kill();
  const std::vector<JournalSector> sectors = list_journal_sectors(array);
  const auto sector = std::ranges::find(sectors, JournalSector::data, &JournalSector::kind);
  ASSERT_NE(sector, sectors.end());
  HomeFaults faults(array);
  std::vector<std::byte> data = faults.read_range(sector->range);
  const uint32_t checksum = compute_crc32c(data);
  constexpr std::array<uint8_t, 5> polynomial{0xf1, 0x76, 0xec, 0x05, 0x01};
  for (size_t index = 0; index < polynomial.size(); ++index) {
    data[index] ^= std::byte{polynomial.at(index)};
  }
  ASSERT_EQ(compute_crc32c(data), checksum);
  faults.overwrite_range(sector->range, data);
  faults.allow_loss({});
  scenario.b.start();
  ASSERT_OK(array.run_for(3s));

  const history::WriteId contents = array.read_block({}).value();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(contents, lost_contents), "lost_contents");
}

TEST(KnownIssue, SingleTableCopyHidesTheLostWritesOfABlockAndItsEntry) {
  HomeScenario scenario;
  HomeFaults& faults = scenario.faults;
  const DriveRange page_range = faults.locate_page(tested_block);
  const DriveRange table_range = faults.locate_table_sector(tested_block);
  const history::WriteId old_id = scenario.array.write_block(tested_block).value();
  ASSERT_OK(scenario.wait_until_destaged());
  const std::vector<std::byte> old_page = faults.read_range(page_range);
  const std::vector<std::byte> old_sector = faults.read_range(table_range);
  ASSERT_OK(scenario.write_home(tested_block));
  faults.overwrite_range(page_range, old_page);
  faults.overwrite_range(table_range, old_sector);
  // A second copy that the scrub has not written yet is blank.
  faults.overwrite_range(faults.locate_table_sector(tested_block, 1),
                         std::vector<std::byte>(sector_bytes));
  faults.allow_loss(tested_block);
  ASSERT_OK(scenario.change_owner());

  const history::WriteId contents = scenario.array.read_block(tested_block).value();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(contents, old_id), "old_id");
}

}  // namespace
}  // namespace dyad::sim
