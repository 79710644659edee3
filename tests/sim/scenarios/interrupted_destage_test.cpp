// What an interrupted write of the home extents leaves, if no record repeats it.
#include <gtest/gtest-spi.h>

#include "common/format/checksum_table.h"
#include "sim/scenarios/home_scenario.h"

namespace dyad::sim {
namespace {

// Returns in the event that changes tested_block on its drive.
Status wait_for_home_write(HomeScenario& scenario) {
  const HomeFaults& faults = scenario.faults;
  const DriveRange range = faults.locate_page(tested_block);
  const std::vector<std::byte> old_data = faults.read_range(range);
  return scenario.array.wait_until([&] { return faults.read_range(range) != old_data; }, 5s);
}

class InterruptedHomeWriteTest : public testing::Test, public HomeScenario {};

TEST_F(InterruptedHomeWriteTest, RecoveryAdoptsWrittenBlocksAndNoCorruptOnes) {
  ASSERT_OK(array.write_block(neighbor_block));
  ASSERT_OK(write_home(tested_block));
  const history::WriteId write_id = array.write_block(tested_block).value();
  ASSERT_OK(array.write_block(neighbor_block));
  ASSERT_OK(wait_for_home_write(*this));
  corrupt_block(neighbor_block);
  faults.allow_loss(tested_block);

  ASSERT_OK(recover_without_caches());
  EXPECT_EQ(array.read_block(tested_block).value(), write_id);
  EXPECT_EQ(array.read_block(neighbor_block).value(), lost_contents);
}

TEST_F(InterruptedHomeWriteTest, KnownIssueTornBlockIsLostInARecovery) {
  ASSERT_OK(write_home(tested_block));
  DriveRange last_sector = faults.locate_page(tested_block);
  last_sector.offset_bytes += page_bytes - sector_bytes;
  last_sector.length_bytes = sector_bytes;
  const std::vector<std::byte> old_data = faults.read_range(last_sector);
  ASSERT_OK(array.write_block(tested_block));
  ASSERT_OK(wait_for_home_write(*this));
  faults.overwrite_range(last_sector, old_data);
  faults.allow_loss(tested_block);

  ASSERT_OK(recover_without_caches());
  const history::WriteId contents = array.read_block(tested_block).value();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(contents, lost_contents), "lost_contents");
}

TEST_F(InterruptedHomeWriteTest, PartnerThatJoinsAfterTheRecoveryCancelsNoReplay) {
  ASSERT_OK(write_home(tested_block));
  const history::WriteId write_id = array.write_block(tested_block).value();
  ASSERT_OK(wait_for_home_write(*this));
  faults.allow_loss(tested_block);
  ASSERT_OK(recover_without_caches());

  // The failed drive delays the replay until after the resync.
  array.get_enclosure().get_storage_faults().failed_drive_index =
      faults.locate_page(tested_block).drive_index;
  a.start();
  ASSERT_OK(array.run_for(3s));
  array.heal();
  ASSERT_OK(array.poll_until([&] { return array.get_owner(1) == Slot::a; }, 10s));
  EXPECT_EQ(array.read_block(tested_block).value(), write_id);
}

TEST_F(InterruptedHomeWriteTest, RecoveryFindsTheListsAfterTheMetadataHasGrown) {
  ASSERT_OK(write_home(tested_block));
  const history::WriteId write_id = array.write_block(tested_block).value();
  ASSERT_OK(wait_for_home_write(*this));
  array.get_enclosure().get_storage_faults().failing_extent =
      array.get_reservation(1).extents.back();  // The metadata.
  ASSERT_OK(administrator.wait_for_result(administrator.resize_volume(1, 2 * gib)));
  a.kill();
  b.kill();
  ASSERT_OK(array.run_for(100ms));
  array.get_enclosure().get_storage_faults() = {};
  faults.allow_loss(tested_block);

  ASSERT_OK(recover_without_caches());
  EXPECT_EQ(array.read_block(tested_block).value(), write_id);
}

// Earlier firmware reads only the first copy.
TEST_F(InterruptedHomeWriteTest, RecoveryStoresAnEntryThatOnlyTheSecondCopyHas) {
  ASSERT_OK(write_home(tested_block));
  const std::array copy_ranges{faults.locate_table_sector(tested_block, 0),
                               faults.locate_table_sector(tested_block, 1)};
  const auto are_copies_equal = [&] {
    return faults.read_range(copy_ranges[0]) == faults.read_range(copy_ranges[1]);
  };
  ASSERT_OK(array.write_block(tested_block));
  array.get_enclosure().get_storage_faults().failed_drive_index = copy_ranges[0].drive_index;
  ASSERT_OK(array.wait_until([&] { return !are_copies_equal(); }, 5s));
  a.kill();
  b.kill();
  ASSERT_OK(array.run_for(100ms));
  array.get_enclosure().get_storage_faults() = {};

  ASSERT_OK(recover_without_caches());
  EXPECT_OK(array.poll_until(are_copies_equal, test_scrub_interval / 20));  // Before the scrub.
}

TEST_F(InterruptedHomeWriteTest, RecoveryKeepsABlockThatSectorWritesCovered) {
  ASSERT_OK(write_home(tested_block));
  history::WriteId write_id{};
  for (uint32_t sector = 0; sector < sectors_per_page; ++sector) {
    write_id = run_sector_io(OperationType::write, sector).value();
  }
  ASSERT_OK(wait_for_home_write(*this));
  faults.allow_loss(tested_block);

  ASSERT_OK(recover_without_caches());
  EXPECT_EQ(run_sector_io(OperationType::read, sectors_per_page - 1).value(), write_id);
}

TEST(InterruptedFirstMapUpdate, LosesNoSectorIfItsRetryIsInterruptedToo) {
  IdleScenario scenario(make_home_options(3));
  SimulatedArray& array = scenario.array;
  HomeFaults faults(array);
  const auto run_sector_io = [&](OperationType type, uint32_t sector) {
    return array.run_io(
        {type, 1, tested_block.block_index * page_bytes + sector * sector_bytes, sector_bytes});
  };
  const auto wait_for_change = [&](const DriveRange& range) {
    const std::vector<std::byte> old_data = faults.read_range(range);
    return array.wait_until([&] { return faults.read_range(range) != old_data; }, 5s);
  };
  ASSERT_OK(array.read_block(tested_block));  // It caches the unwritten root.

  // The update stores one copy of the root's child, and no root.
  constexpr uint32_t child_level = map_level_count - 2;
  array.get_enclosure().get_storage_faults().failed_drive_index =
      faults.locate_node(tested_block, child_level, 1).drive_index;
  ASSERT_OK(run_sector_io(OperationType::write, 0));
  ASSERT_OK(wait_for_change(faults.locate_node(tested_block, child_level, 0)));
  ASSERT_OK(run_sector_io(OperationType::write, 1));
  ASSERT_OK(array.run_for(10ms));
  array.heal();
  ASSERT_OK(wait_for_change(faults.locate_page(tested_block)));
  scenario.a.kill();
  ASSERT_OK(array.run_for(3s));

  faults.allow_loss(tested_block);
  EXPECT_EQ(run_sector_io(OperationType::read, 2).value(), history::WriteId{});
}

TEST(InterruptedShortLastBlock, HasZerosAfterItsOldEndOnceTheVolumeGrows) {
  constexpr uint64_t last_offset = tested_block.block_index * page_bytes;
  ArrayOptions options = make_home_options(3, {.size_bytes = last_offset + sector_bytes});
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.battery_backed = false;
  }
  HomeScenario scenario(options);
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.run_sector_io(OperationType::write, 0));
  ASSERT_OK(scenario.wait_until_destaged());
  const history::WriteId write_id = scenario.run_sector_io(OperationType::write, 0).value();
  ASSERT_OK(wait_for_home_write(scenario));

  scenario.a.kill();
  scenario.b.kill();
  // The failed drive delays the repeated destage until after the resize.
  array.get_enclosure().get_storage_faults().failed_drive_index =
      scenario.faults.locate_page(tested_block).drive_index;
  scenario.a.start();
  scenario.b.start();
  ASSERT_OK(array.wait_until_settled());
  ASSERT_OK(
      scenario.run_command(scenario.administrator.resize_volume(1, last_offset + page_bytes)));
  array.heal();
  ASSERT_OK(scenario.wait_until_destaged());

  scenario.faults.allow_loss(tested_block);
  EXPECT_EQ(scenario.run_sector_io(OperationType::read, 0).value(), write_id);
  EXPECT_EQ(scenario.run_sector_io(OperationType::read, 1).value(), history::WriteId{});
}

TEST(InterruptedShortLastBlock, KeepsItsSectorsIfTheVolumeGrowsBeforeItsBatchCommits) {
  constexpr uint64_t last_offset = tested_block.block_index * page_bytes;
  ArrayOptions options = make_home_options(3, {.size_bytes = last_offset + sector_bytes});
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.battery_backed = false;
  }
  HomeScenario scenario(options);
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.run_sector_io(OperationType::write, 0));
  ASSERT_OK(scenario.wait_until_destaged());
  const history::WriteId write_id = scenario.run_sector_io(OperationType::write, 0).value();
  ASSERT_OK(array.write_block({}));

  // Destage begins after 1 s, and its batch commits only once block 0 is written.
  StorageFaults& storage_faults = array.get_enclosure().get_storage_faults();
  storage_faults.extra_write_delay = 2s;
  ASSERT_OK(array.run_for(1500ms));
  storage_faults = {};
  ASSERT_OK(scenario.administrator.wait_for_result(
      scenario.administrator.resize_volume(1, last_offset + page_bytes)));
  storage_faults.failing_extent = array.get_reservation(1).extents.back();  // The metadata.
  ASSERT_OK(array.run_for(3s));
  array.heal();
  ASSERT_OK(scenario.wait_until_destaged());

  scenario.faults.allow_loss(tested_block);
  EXPECT_EQ(scenario.run_sector_io(OperationType::read, 0).value(), write_id);
  EXPECT_EQ(scenario.run_sector_io(OperationType::read, 1).value(), history::WriteId{});
}

TEST(LargeSoloWrite, GetsARecordWhileDestageIsNotUrgent) {
  ArrayOptions options = make_home_options(3, {.size_bytes = mib});
  options.transfer_limit_bytes = 64 * kib;
  options.journal_record_capacity = 2048;
  HomeScenario scenario(options);
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.write_home(tested_block));
  scenario.b.kill();
  ASSERT_OK(array.wait_for_message("evicted="));
  const Lsn checkpoint_lsn = array.get_reservation(1).marker;

  ASSERT_OK(array.run_io({OperationType::write, 1, 0, 64 * kib}));
  EXPECT_OK(array.wait_until([&] { return array.get_reservation(1).marker > checkpoint_lsn; }));
}

// Sets `entry` to what a copy of the table has while a write-through writes tested_block.
void read_entry_in_write_through(uint32_t copy_index, PageEntry& entry) {
  ArrayOptions options = make_home_options(3, {.size_bytes = mib});
  options.transfer_limit_bytes = 128 * kib;
  options.cache_bytes = 64 * kib;
  HomeScenario scenario(options);
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.write_home(tested_block));
  scenario.b.kill();
  ASSERT_OK(array.wait_for_message("evicted="));
  const DriveRange page_range = scenario.faults.locate_page(tested_block);
  const DriveRange table_range = scenario.faults.locate_table_sector(tested_block, copy_index);
  std::vector<std::byte> table;
  array.get_enclosure().set_write_fault_selector([&](const DriveRange& range) {
    if (table.empty() && do_ranges_overlap(range, page_range)) {
      table = scenario.faults.read_range(table_range);
    }
    return WriteFault();
  });
  ASSERT_OK(array.run_io({OperationType::write, 1, 0, 128 * kib}));
  ASSERT_OK(scenario.wait_until_destaged());

  Bytes stored = table;
  entry = take_struct<TableSector>(stored).value().entries.at(page_range.offset_bytes %
                                                              stripe_unit_bytes / page_bytes);
}

TEST(WriteThroughIntent, CostsNoWriteOfTheSecondTableCopy) {
  PageEntry entry{};
  read_entry_in_write_through(1, entry);
  EXPECT_TRUE(entry.has_digest());
  EXPECT_EQ(entry.unverified_sectors, 0);
}

// If the owner ends at that point, nothing can detect a corruption of the block.
TEST(KnownIssue, WriteThroughExcludesItsBlocksFromTheirChecksums) {
  PageEntry entry{};
  read_entry_in_write_through(0, entry);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(entry.unverified_sectors, 0), "unverified_sectors");
}

}  // namespace
}  // namespace dyad::sim
