// What a fault of one volume, or of one of its writes, does to the other volumes.
#include <gtest/gtest-spi.h>

#include "sim/array/journal_media.h"
#include "sim/scenarios/home_scenario.h"

namespace dyad::sim {
namespace {

constexpr BlockAddress second_volume_block{.volume_id = 2, .block_index = 5};
constexpr BlockAddress other_volume_block{.volume_id = 3, .block_index = 5};

// A rollback is announced, and then withdrawn because of a lost block of volume 1.
class RollbackBesideLostBlock : public testing::Test, protected HomeScenario {
 protected:
  RollbackBesideLostBlock() : HomeScenario(make_home_options(2)) {}

  void SetUp() override {
    ASSERT_OK(activate_level_3());
    ASSERT_OK(write_home(tested_block));
    ASSERT_OK(write_home(second_volume_block));
    ASSERT_OK(write_home(other_volume_block));
    corrupt_block(tested_block);
    ASSERT_EQ(array.read_block(tested_block).value(), lost_contents);
    // The new owner learns of the loss only after the announcement.
    ASSERT_OK(change_owner());
    ASSERT_OK(wait_for_loss_report(""));
    ASSERT_OK(administrator.wait_for_result(administrator.start_rollback()));
    ASSERT_OK(array.wait_for_message("the format level cannot fall now"));
  }
};

TEST_F(RollbackBesideLostBlock, ScrubRestoresTheChecksumsOfOtherVolumes) {
  ASSERT_OK(array.run_for(3 * test_scrub_interval));
  EXPECT_EQ(array.get_stored_config().upgrade().pending_format_level(), 0);
  corrupt_block(other_volume_block);
  EXPECT_EQ(array.read_block(other_volume_block).value(), lost_contents);
}

TEST_F(RollbackBesideLostBlock, VolumesOfBothControllersKeepTheirChecksums) {
  ASSERT_NE(array.get_owner(other_volume_block.volume_id),
            array.get_owner(second_volume_block.volume_id));
  for (const BlockAddress block : {other_volume_block, second_volume_block}) {
    corrupt_block(block);
    EXPECT_EQ(array.read_block(block).value(), lost_contents) << "volume_id=" << block.volume_id;
  }
}

TEST(KnownIssue, RollbackThatCannotWriteTheLabelsHasDroppedTheChecksums) {
  HomeScenario scenario(make_home_options(2));
  ASSERT_OK(scenario.activate_level_3());
  ASSERT_OK(scenario.write_home(tested_block));
  scenario.array.get_enclosure().get_storage_faults().fails_last_label = true;
  ASSERT_OK(scenario.administrator.wait_for_result(scenario.administrator.start_rollback()));
  ASSERT_OK(scenario.array.run_for(1s));
  ASSERT_OK(scenario.array.wait_for_message("the format level cannot fall now"));

  scenario.corrupt_block(tested_block);
  const history::WriteId contents = scenario.array.read_block(tested_block).value();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(contents, lost_contents), "lost_contents");
}

ArrayOptions make_blocked_volume_options() {
  ArrayOptions options = make_home_options(3, {.size_bytes = 16 * mib, .unused_bytes = 15 * mib});
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.battery_backed = false;
    controller.tuning.solo_write_through = false;
  }
  return options;
}

// The first write of the volume's next destage never ends. Later writes complete.
Status hang_destage_write(HomeScenario& scenario, VolumeId volume_id = 1) {
  RETURN_IF_ERROR(scenario.array.run_for(3s));  // Earlier records are destaged.
  RETURN_IF_ERROR(scenario.array.write_block({volume_id, tested_block.block_index}).status());
  StorageFaults& faults = scenario.array.get_enclosure().get_storage_faults();
  faults.extra_write_delay = 1h;
  RETURN_IF_ERROR(scenario.array.run_for(3s));
  faults.extra_write_delay = 1us;  // The pause limits stay suspended.
  return {};
}

// Overwrites take journal space, but no cache space.
void overwrite_until_blocked(SimulatedArray& array, VolumeId volume_id = 1) {
  for (int count = 0; array.run_io({OperationType::write, volume_id, 0}).ok(); ++count) {
    ASSERT_LT(count, 10'000);
  }
}

// Another host submits them, so that they do not share a queue with the request that waits.
void expect_other_volume_writes(SimulatedArray& array) {
  for (int count = 0; count < 400; ++count) {
    ASSERT_OK(array.run_io({OperationType::write, 3, 0, 16 * kib}, 1)) << "count=" << count;
  }
}

TEST(BlockedVolume, HungDestageWriteLeavesJournalSpaceForOtherVolumes) {
  HomeScenario scenario(make_blocked_volume_options());
  ASSERT_OK(hang_destage_write(scenario));
  overwrite_until_blocked(scenario.array);
  expect_other_volume_writes(scenario.array);
}

TEST(BlockedVolume, SecondHungVolumeLeavesJournalSpaceForOtherVolumes) {
  ArrayOptions options = make_blocked_volume_options();
  options.volumes.resize(5);
  HomeScenario scenario(options);
  ASSERT_OK(hang_destage_write(scenario));
  expect_other_volume_writes(scenario.array);
  ASSERT_OK(hang_destage_write(scenario, 5));
  overwrite_until_blocked(scenario.array, 5);
  expect_other_volume_writes(scenario.array);
}

TEST(BlockedVolume, DamagedRecordInAFullPoolLeavesJournalSpaceForOtherVolumes) {
  HomeScenario scenario(make_blocked_volume_options());
  SimulatedArray& array = scenario.array;
  ASSERT_OK(hang_destage_write(scenario));
  overwrite_until_blocked(array);
  scenario.b.kill();
  scenario.a.replace_with_spare(make_image(level_3_version));
  array.get_enclosure().kill();
  const Lsn damaged_lsn = array.get_reservation(1).marker + 1;
  for (const JournalSector& sector : list_journal_sectors(array)) {
    if (sector.volume_id == 1 && sector.lsn == damaged_lsn &&
        sector.kind != JournalSector::segment_header) {
      damage_sector(array, sector, SectorDamage::zeros);
    }
  }
  array.get_enclosure().start();
  scenario.a.start();
  ASSERT_OK(array.run_for(5s));
  ASSERT_EQ(scenario.a.get_control_plane()->get_view().volumes.at(1).damaged_journal_lsn,
            damaged_lsn);
  expect_other_volume_writes(array);
}

TEST(KnownIssue, VolumeThatStallsInThePoolsReserveStopsTheOthers) {
  ArrayOptions options = make_blocked_volume_options();
  options.volumes.resize(5);
  HomeScenario scenario(options);
  SimulatedArray& array = scenario.array;
  ASSERT_OK(hang_destage_write(scenario));
  overwrite_until_blocked(array);
  array.get_enclosure().get_storage_faults().failing_extent =
      array.get_reservation(5).extents.front();
  overwrite_until_blocked(array, 5);

  Status status;
  for (int count = 0; count < 400 && status.ok(); ++count) {
    status = array.run_io({OperationType::write, 3, 0, 16 * kib}, 1).status();
  }
  ASSERT_OK(array.get_simulation().get_verdict());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()), "status");
}

TEST(KnownIssue, HungWriteOfOneVolumeBlocksTheTakeoverOfAnother) {
  HomeScenario scenario;
  SimulatedArray& array = scenario.array;
  ASSERT_EQ(array.get_owner(3), Slot::a);
  ASSERT_OK(hang_destage_write(scenario));
  ASSERT_OK(array.read_block(other_volume_block));

  scenario.a.kill();
  const Status status = array.read_block(other_volume_block).status();
  ASSERT_OK(array.get_simulation().get_verdict());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()), "status");
}

TEST(KnownIssue, HungDriveOfTheJournalPoolStopsAllWrites) {
  HomeScenario scenario(make_blocked_volume_options());
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.wait_until_destaged());
  scenario.a.kill();
  ASSERT_OK(array.write_block(other_volume_block));
  ASSERT_NE(scenario.faults.locate_page(other_volume_block).drive_index, 1);
  array.get_enclosure().get_storage_faults().hung_drive_index = 1;
  Status status;
  for (int count = 0; count < 3000 && status.ok(); ++count) {
    status = array.write_block(other_volume_block).status();
  }
  ASSERT_OK(array.get_simulation().get_verdict());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()), "status");
}

}  // namespace
}  // namespace dyad::sim
