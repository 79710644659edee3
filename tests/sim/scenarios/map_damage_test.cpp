// Stale and destroyed copies of the allocation map's nodes cause no wrong data.
#include <gtest/gtest-spi.h>

#include "sim/scenarios/home_scenario.h"

namespace dyad::sim {
namespace {

class StaleMapCopyTest : public testing::Test, protected HomeScenario {
 protected:
  // The first copy of the leaf misses the update that lists the write of tested_block.
  void SetUp() override {
    ASSERT_OK(array.run_io({OperationType::deallocate, 1, tested_block.block_index * page_bytes}));
    ASSERT_OK(write_home(neighbor_block));
    const std::vector<std::byte> stale_node = faults.read_range(stale_range);
    write_id = array.write_block(tested_block).value();
    ASSERT_OK(wait_until_destaged());
    faults.overwrite_range(stale_range, stale_node);
  }

  const DriveRange stale_range = faults.locate_node(tested_block, 0, 0);
  const DriveRange current_range = faults.locate_node(tested_block, 0, 1);
  history::WriteId write_id{};
};

TEST_F(StaleMapCopyTest, IsNeitherTrustedNorCopiedWhileTheOtherIsUnreadable) {
  StorageFaults& storage_faults = array.get_enclosure().get_storage_faults();
  storage_faults.unreadable_extent = {current_range.offset_bytes, current_range.length_bytes};
  storage_faults.unreadable_drive_index = current_range.drive_index;
  ASSERT_OK(
      administrator.wait_for_result(administrator.move_volume(1, get_partner(array.get_owner(1)))));
  faults.allow_loss(tested_block);
  ASSERT_OK(array.run_for(200ms));
  EXPECT_EQ(array.read_block(tested_block).value(), lost_contents);

  array.heal();
  EXPECT_EQ(array.read_block(tested_block).value(), write_id);
}

TEST_F(StaleMapCopyTest, IsRepairedByTheScrub) {
  EXPECT_OK(array.poll_until(
      [&] { return faults.read_range(stale_range) == faults.read_range(current_range); },
      3 * test_scrub_interval));
  ASSERT_OK(change_owner());
  EXPECT_EQ(array.read_block(tested_block).value(), write_id);
}

// Both drives of a leaf accept its update but fail their syncs, and later lose their caches.
TEST(UnsyncedMapNode, IsWrittenAgainBeforeTheCheckpoint) {
  HomeScenario scenario;
  SimulatedArray& array = scenario.array;
  HomeFaults& faults = scenario.faults;
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, tested_block.block_index * page_bytes}));
  ASSERT_OK(scenario.write_home(neighbor_block));
  ASSERT_OK(array.poll_until([&] { return scenario.is_deallocated(tested_block); }, 5s));
  ASSERT_OK(array.run_for(100ms));
  const std::array ranges{faults.locate_node(tested_block, 0, 0),
                          faults.locate_node(tested_block, 0, 1)};
  const std::vector<std::byte> synced_node = faults.read_range(ranges[0]);
  const history::WriteId write_id = array.write_block(tested_block).value();
  const auto has_update = [&](const DriveRange& range) {
    return faults.read_range(range) != synced_node;
  };
  ASSERT_OK(array.wait_until([&] { return std::ranges::all_of(ranges, has_update); }, 5s));
  const std::vector<std::byte> unsynced_node = faults.read_range(ranges[0]);
  scenario.a.kill();
  ASSERT_OK(array.wait_for_message("recovered="));
  array.heal();
  ASSERT_OK(array.wait_until_settled());
  ASSERT_OK(scenario.wait_until_destaged());

  for (const DriveRange& range : ranges) {
    if (faults.read_range(range) == unsynced_node) {
      faults.overwrite_range(range, synced_node);
    }
  }
  ASSERT_OK(scenario.change_owner());
  EXPECT_EQ(array.read_block(tested_block).value(), write_id);
}

TEST(KnownIssue, StaleNodeBesideAnUnreadableCopyRevivesDiscardedData) {
  HomeScenario scenario;
  SimulatedArray& array = scenario.array;
  HomeFaults& faults = scenario.faults;
  ASSERT_OK(scenario.write_home(tested_block));
  const DriveRange stale_range = faults.locate_node(tested_block, 0, 0);
  const std::vector<std::byte> stale_node = faults.read_range(stale_range);
  StorageFaults& storage_faults = array.get_enclosure().get_storage_faults();
  storage_faults.extra_deallocation_delay = 1h;
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, tested_block.block_index * page_bytes}));
  ASSERT_OK(scenario.wait_until_destaged());

  scenario.a.kill();
  scenario.b.kill();
  array.get_enclosure().kill();
  faults.overwrite_range(stale_range, stale_node);
  array.heal();
  storage_faults.failed_drive_index = faults.locate_node(tested_block, 0, 1).drive_index;
  faults.allow_loss(tested_block);
  ASSERT_OK(array.poll_until([&] { return array.is_redundant(); }, 10s));
  const history::WriteId contents = array.read_block(tested_block).value();
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(contents == history::zero_contents || contents == lost_contents), "contents");
}

TEST(FailedMapRootDrive, LeavesDiscardedBlocksReadable) {
  HomeScenario scenario;
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.write_home(tested_block));
  StorageFaults& storage_faults = array.get_enclosure().get_storage_faults();
  storage_faults.extra_deallocation_delay = 1h;
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, tested_block.block_index * page_bytes}));
  ASSERT_OK(scenario.wait_until_destaged());

  scenario.a.kill();
  scenario.b.kill();
  array.get_enclosure().kill();
  array.heal();
  storage_faults.failed_drive_index =
      scenario.faults.locate_node(tested_block, map_root.level, 1).drive_index;
  scenario.faults.allow_loss(tested_block);
  ASSERT_OK(array.poll_until([&] { return array.is_redundant(); }, 10s));
  EXPECT_EQ(array.read_block(tested_block).value(), history::zero_contents);
  EXPECT_FALSE(scenario.is_deallocated(tested_block));
}

TEST(ZeroedMapRoot, KeepsDiscardsAndChecksums) {
  HomeScenario scenario;
  SimulatedArray& array = scenario.array;
  ASSERT_OK(array.write_block(neighbor_block));
  ASSERT_OK(scenario.write_home(tested_block));
  array.get_enclosure().get_storage_faults().extra_deallocation_delay = 1h;
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, tested_block.block_index * page_bytes}));
  ASSERT_OK(scenario.wait_until_destaged());

  scenario.a.kill();
  scenario.b.kill();
  array.get_enclosure().kill();
  for (const uint32_t copy_index : {0, 1}) {
    scenario.faults.overwrite_range(
        scenario.faults.locate_node(tested_block, map_root.level, copy_index),
        std::vector<std::byte>(sector_bytes));
  }
  scenario.corrupt_block(neighbor_block);
  array.heal();
  ASSERT_OK(array.wait_until_settled());
  EXPECT_EQ(array.read_block(tested_block).value(), history::zero_contents);
  EXPECT_EQ(array.read_block(neighbor_block).value(), lost_contents);
}

TEST(ZeroedMapRoot, WithAZeroedChildRevivesNoDiscardedData) {
  HomeScenario scenario;
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.write_home(tested_block));
  array.get_enclosure().get_storage_faults().extra_deallocation_delay = 1h;
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, tested_block.block_index * page_bytes}));
  ASSERT_OK(scenario.wait_until_destaged());

  scenario.a.kill();
  scenario.b.kill();
  array.get_enclosure().kill();
  for (uint32_t index = 0; index < map_level_count * map_copy_count; ++index) {
    scenario.faults.overwrite_range(
        scenario.faults.locate_node(tested_block, index / map_copy_count, index % map_copy_count),
        std::vector<std::byte>(sector_bytes));
  }
  scenario.faults.allow_loss(tested_block);
  array.heal();
  ASSERT_OK(array.wait_until_settled());
  EXPECT_EQ(array.read_block(tested_block).value(), lost_contents);
}

}  // namespace
}  // namespace dyad::sim
