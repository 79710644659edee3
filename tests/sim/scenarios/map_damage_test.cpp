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

// Discards `length_bytes` from block 0 on. The first copy of the node at `level` misses that, and
// the other's drive fails. Returns what tested_block then reads as.
StatusOr<history::WriteId> read_after_missed_discard(uint32_t length_bytes, uint32_t level) {
  HomeScenario scenario(make_home_options(3, {.size_bytes = 256 * mib, .unused_bytes = 255 * mib}));
  HomeFaults& faults = scenario.faults;
  RETURN_IF_ERROR(scenario.write_home(tested_block));
  const DriveRange stale_range = faults.locate_node(tested_block, level, 0);
  const std::vector<std::byte> stale_node = faults.read_range(stale_range);
  RETURN_IF_ERROR(scenario.discard_and_kill_nodes({.volume_id = 1}, length_bytes));
  faults.overwrite_range(stale_range, stale_node);
  faults.allow_loss(tested_block);
  RETURN_IF_ERROR(
      scenario.restart_with_failed_drive(faults.locate_node(tested_block, level, 1).drive_index));
  return scenario.array.read_block(tested_block);
}

TEST(StaleNodeBesideAnUnreadableCopy, RevivesNoDiscardedData) {
  EXPECT_EQ(read_after_missed_discard(8 * page_bytes, 0).value(), lost_contents);
  EXPECT_EQ(read_after_missed_discard(64 * mib, 1).value(), lost_contents);
}

TEST(KnownIssue, StaleNodeBesideAnUnreadableCopyRevivesTheDataOfALargeDiscard) {
  const history::WriteId contents = read_after_missed_discard(128 * mib, 1).value();
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(contents == history::zero_contents || contents == lost_contents), "contents");
}

// Discards tested_block, and fails a drive of its node at `level`.
void expect_readable_discarded_block(uint32_t level) {
  HomeScenario scenario;
  ASSERT_OK(scenario.write_home(tested_block));
  ASSERT_OK(scenario.discard_and_kill_nodes(tested_block));
  scenario.faults.allow_loss(tested_block);
  ASSERT_OK(scenario.restart_with_failed_drive(
      scenario.faults.locate_node(tested_block, level, 1).drive_index));
  EXPECT_EQ(scenario.array.read_block(tested_block).value(), history::zero_contents);
  EXPECT_FALSE(scenario.is_deallocated(tested_block));
}

TEST(FailedMapRootDrive, LeavesDiscardedBlocksReadable) {
  expect_readable_discarded_block(map_root.level);
}

TEST(FailedMapLeafDrive, LeavesDiscardedBlocksReadable) { expect_readable_discarded_block(0); }

TEST(KnownIssue, FailedDriveOfANodeFailsReadsOfItsLargeDiscard) {
  HomeScenario scenario(make_home_options(3, {.size_bytes = 256 * mib, .unused_bytes = 255 * mib}));
  ASSERT_OK(scenario.write_home(tested_block));
  ASSERT_OK(scenario.discard_and_kill_nodes({.volume_id = 1}, 128 * mib));
  scenario.faults.allow_loss(tested_block);
  ASSERT_OK(scenario.restart_with_failed_drive(
      scenario.faults.locate_node(tested_block, 1, 1).drive_index));
  const history::WriteId contents = scenario.array.read_block(tested_block).value();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(contents, history::zero_contents), "zero_contents");
}

TEST(StaleNodeBesideAnUnreadableCopy, HidesNoWriteOfADiscardedBlock) {
  HomeScenario scenario;
  HomeFaults& faults = scenario.faults;
  ASSERT_OK(scenario.write_home(tested_block));
  ASSERT_OK(scenario.discard_and_kill_nodes(tested_block));
  const DriveRange stale_range = faults.locate_node(tested_block, 0, 0);
  const std::vector<std::byte> stale_node = faults.read_range(stale_range);
  scenario.array.heal();
  ASSERT_OK(scenario.array.wait_until_settled());
  ASSERT_OK(scenario.write_home(tested_block));
  ASSERT_OK(scenario.discard_and_kill_nodes(neighbor_block));
  faults.overwrite_range(stale_range, stale_node);
  faults.allow_loss(tested_block);
  ASSERT_OK(scenario.restart_with_failed_drive(faults.locate_node(tested_block, 0, 1).drive_index));
  EXPECT_EQ(scenario.array.read_block(tested_block).value(), lost_contents);
}

TEST(ZeroedMapRoot, KeepsDiscardsAndChecksums) {
  HomeScenario scenario;
  SimulatedArray& array = scenario.array;
  ASSERT_OK(array.write_block(neighbor_block));
  ASSERT_OK(scenario.write_home(tested_block));
  ASSERT_OK(scenario.discard_and_kill_nodes(tested_block));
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
  ASSERT_OK(scenario.discard_and_kill_nodes(tested_block));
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
