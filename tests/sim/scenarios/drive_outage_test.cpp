// A read error destroys nothing unless it is that of a bad sector, which a write then clears.
#include "sim/scenarios/home_scenario.h"

namespace dyad::sim {
namespace {

class DriveOutageTest : public testing::Test, protected HomeScenario {
 protected:
  // The blocks are on the drives, and their owner has no metadata in memory.
  void SetUp() override {
    old_id = array.write_block(tested_block).value();
    neighbor_id = array.write_block(neighbor_block).value();
    ASSERT_OK(wait_until_destaged());
    ASSERT_OK(change_owner());
  }

  // Lets the failed drive stay down for 7 s, flap for about 2 s, and return.
  Status end_outage_by_flapping() {
    RETURN_IF_ERROR(array.run_for(7s));
    std::optional<uint32_t> next_drive_index;
    for (int count = 0; count < 4000; ++count) {
      std::swap(storage_faults.failed_drive_index, next_drive_index);
      RETURN_IF_ERROR(array.run_for(array.get_simulation().get_random().draw_duration(50us, 2ms)));
    }
    array.heal();
    return wait_until_destaged();
  }

  Status wait_until_cleared() {
    RETURN_IF_ERROR(array.poll_until([&] { return !bad_range; }, 20s));
    return wait_until_destaged();
  }

  StorageFaults& storage_faults = array.get_enclosure().get_storage_faults();
  std::optional<DriveRange>& bad_range = array.get_enclosure().get_media().bad_range;
  history::WriteId old_id{};
  history::WriteId neighbor_id{};
};

TEST_F(DriveOutageTest, FlappingTableDriveKeepsTheChecksumsOfIdleBlocks) {
  storage_faults.failed_drive_index = faults.locate_table_sector(tested_block).drive_index;
  ASSERT_OK(array.write_block(tested_block));
  ASSERT_OK(end_outage_by_flapping());
  EXPECT_OK(workload.stop_and_verify());
}

TEST_F(DriveOutageTest, FlappingDataDriveKeepsTheNeighborsOfAWrittenSector) {
  storage_faults.failed_drive_index = faults.locate_page(tested_block).drive_index;
  ASSERT_OK(run_sector_io(OperationType::write, 3));
  ASSERT_OK(end_outage_by_flapping());
  EXPECT_OK(workload.stop_and_verify());
}

TEST_F(DriveOutageTest, DriveThatFailsOnlyReadsKeepsItsChecksums) {
  storage_faults.unreadable_extent = {.length_bytes = simulated_drive_bytes};
  storage_faults.unreadable_drive_index = faults.locate_table_sector(tested_block).drive_index;
  ASSERT_OK(array.write_block(tested_block));
  ASSERT_OK(array.run_for(20s));
  array.heal();
  ASSERT_OK(wait_until_destaged());
  EXPECT_OK(workload.stop_and_verify());
}

TEST_F(DriveOutageTest, SectorWriteWaitsForItsUnreadableBlock) {
  const DriveRange range = faults.locate_page(tested_block);
  storage_faults.unreadable_extent = {range.offset_bytes, range.length_bytes};
  storage_faults.unreadable_drive_index = range.drive_index;
  const history::WriteId new_id = run_sector_io(OperationType::write, 3).value();
  ASSERT_OK(array.run_for(20s));
  array.heal();
  ASSERT_OK(wait_until_destaged());

  faults.allow_loss(tested_block);
  EXPECT_EQ(run_sector_io(OperationType::read, 3).value(), new_id);
  EXPECT_EQ(run_sector_io(OperationType::read, 4).value(), old_id);
}

TEST_F(DriveOutageTest, ScrubReportsNoLossInAnOutage) {
  ASSERT_OK(array.read_block(tested_block));  // The drive may have a node of the map too.
  storage_faults.failed_drive_index = faults.locate_page(tested_block).drive_index;
  ASSERT_OK(array.run_for(4 * test_scrub_interval));
  EXPECT_EQ(array.get_simulation().count_messages("lost block"), 0);
}

TEST_F(DriveOutageTest, ScrubReportsABadBlockUntilItIsWritten) {
  bad_range = faults.locate_page(tested_block);
  ASSERT_OK(wait_for_loss_report(describe_loss(tested_block)));
  ASSERT_OK(write_home(tested_block));
  EXPECT_OK(wait_for_loss_report(""));
}

TEST_F(DriveOutageTest, BadBlockStopsNoOtherVolumeAndAWholeWriteClearsIt) {
  bad_range = faults.locate_page(tested_block);
  ASSERT_OK(run_sector_io(OperationType::write, 3));
  ASSERT_OK(array.wait_for_message("destage waits until the block at offset_bytes=20480"));
  const Lsn other_volume_lsn = array.get_reservation(2).marker;
  ASSERT_OK(array.write_block({.volume_id = 2}));
  EXPECT_OK(array.wait_until([&] { return array.get_reservation(2).marker > other_volume_lsn; }));

  ASSERT_OK(write_home(tested_block));
  EXPECT_OK(workload.stop_and_verify());
}

TEST_F(DriveOutageTest, WriteOfABadSectorClearsIt) {
  bad_range = faults.locate_page(tested_block);
  bad_range->length_bytes = sector_bytes;
  const history::WriteId new_id = run_sector_io(OperationType::write, 0).value();
  ASSERT_OK(wait_until_cleared());
  EXPECT_EQ(run_sector_io(OperationType::read, 0).value(), new_id);
  EXPECT_EQ(array.read_block(neighbor_block).value(), neighbor_id);
}

TEST_F(DriveOutageTest, WriteOfABlockOrASectorClearsItsBadTableSector) {
  for (const uint32_t length_bytes : {page_bytes, sector_bytes}) {
    bad_range = faults.locate_table_sector(tested_block);
    const history::WriteId new_id =
        array.run_io({OperationType::write, 1, tested_block.block_index * page_bytes, length_bytes})
            .value();
    ASSERT_OK(wait_until_cleared());
    EXPECT_EQ(run_sector_io(OperationType::read, 0).value(), new_id);
    ASSERT_OK(change_owner());
  }
}

TEST_F(DriveOutageTest, BadCopyOfAMapNodeIsRewritten) {
  bad_range = faults.locate_node(tested_block, 1, 0);
  EXPECT_EQ(array.read_block(tested_block).value(), old_id);
  ASSERT_OK(wait_until_cleared());
  EXPECT_OK(workload.stop_and_verify());
}

// Without a battery, volume 1's destage waits for a bad block.
class BadBlockStallTest : public testing::Test, protected HomeScenario {
 protected:
  static ArrayOptions make_options() {
    ArrayOptions options = make_home_options(3, {.size_bytes = 16 * mib});
    for (ControllerNodeOptions& controller : options.controllers) {
      controller.battery_backed = false;
    }
    return options;
  }

  BadBlockStallTest() : HomeScenario(make_options()) {}

  void SetUp() override {
    ASSERT_OK(write_home(tested_block));
    const DriveRange range = faults.locate_page(tested_block);
    StorageFaults& storage_faults = array.get_enclosure().get_storage_faults();
    storage_faults.unreadable_extent = {range.offset_bytes, range.length_bytes};
    storage_faults.unreadable_drive_index = range.drive_index;
    ASSERT_OK(run_sector_io(OperationType::write, 3));
    ASSERT_OK(array.wait_for_message("destage waits until the block"));
  }

  // Another host submits it, so that it does not share a queue with the requests that wait.
  StatusOr<history::WriteId> run_block_io(OperationType type, BlockAddress block) {
    return array.run_io({type, block.volume_id, block.block_index * page_bytes}, 1);
  }
};

TEST_F(BadBlockStallTest, DiscardAndOverwritePassTheWritesThatWait) {
  uint64_t block_index = 100;
  while (array.write_block({1, block_index}).ok()) {
    ASSERT_LT(++block_index, 4000);
  }
  EXPECT_OK(run_block_io(OperationType::deallocate, {1, 50}));
  const Lsn checkpoint_lsn = array.get_reservation(1).marker;
  ASSERT_OK(run_block_io(OperationType::write, tested_block));
  EXPECT_OK(array.wait_until([&] { return array.get_reservation(1).marker > checkpoint_lsn; }));
}

TEST_F(BadBlockStallTest, DiscardsLeaveJournalSpaceForOtherVolumes) {
  for (uint64_t index = 100; run_block_io(OperationType::deallocate, {1, index}).ok(); ++index) {
    for (int count = 0; count < 16; ++count) {
      ASSERT_OK(array.run_io({OperationType::write, 3, 0, 16 * kib}));
    }
  }
  EXPECT_OK(array.write_block({.volume_id = 3}));
}

TEST_F(BadBlockStallTest, SectorWritesOfTheBadBlockLeaveJournalSpaceForOtherVolumes) {
  while (run_sector_io(OperationType::write, 3).ok()) {
    for (int count = 0; count < 16; ++count) {
      ASSERT_OK(array.run_io({OperationType::write, 3, 0, 16 * kib}));
    }
  }
  EXPECT_OK(array.write_block({.volume_id = 3}));
  const Lsn checkpoint_lsn = array.get_reservation(1).marker;
  ASSERT_OK(run_block_io(OperationType::write, tested_block));
  EXPECT_OK(array.wait_until([&] { return array.get_reservation(1).marker > checkpoint_lsn; }));
}

}  // namespace
}  // namespace dyad::sim
