// What a fault of one volume, or of one of its writes, does to the other volumes.
#include <gtest/gtest-spi.h>

#include "sim/array/journal_media.h"
#include "sim/scenarios/home_scenario.h"

namespace dyad::sim {
namespace {

constexpr BlockAddress other_volume_block{.volume_id = 3, .block_index = 5};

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
  RETURN_IF_ERROR(scenario.array.run_for(20ms));  // The journal's writes for it have ended.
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
  scenario.a.replace_with_spare();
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

TEST(HungDrive, WriteOfOneVolumeDoesNotBlockTheTakeoverOfAnother) {
  HomeScenario scenario;
  SimulatedArray& array = scenario.array;
  ASSERT_EQ(array.get_owner(3), Slot::a);
  ASSERT_OK(hang_destage_write(scenario));
  ASSERT_OK(array.read_block(other_volume_block));

  const Duration start_time = array.get_simulation().get_time();
  scenario.a.kill();
  ASSERT_OK(array.read_block(other_volume_block));
  ASSERT_OK(array.write_block(other_volume_block));
  EXPECT_LT(array.get_simulation().get_time() - start_time, 2s);
}

TEST(HungDrive, WriteOfAnEarlierBootDoesNotBlockTheNextBoot) {
  HomeScenario scenario;
  scenario.b.kill();
  ASSERT_OK(scenario.array.wait_for_message("evicted="));
  ASSERT_OK(hang_destage_write(scenario));
  scenario.a.kill();
  scenario.a.start();
  ASSERT_OK(scenario.array.write_block(other_volume_block));
}

// The old owner's write takes effect up to 4 s after the takeover.
TEST(HungDrive, LateWritesOverwriteNoNewerData) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    ArrayOptions options{.seed = seed, .format_level = seed % 3 == 0 ? 2U : 3U};
    for (ControllerNodeOptions& controller : options.controllers) {
      controller.battery_backed = seed % 3 != 1;
    }
    Scenario scenario(options);
    SimulatedArray& array = scenario.array;
    StorageFaults& faults = array.get_enclosure().get_storage_faults();
    scenario.b.kill();
    ASSERT_OK(array.run_for(300ms));
    faults.extra_write_delay = 1s + seed * 250ms;
    ASSERT_OK(array.run_for(seed * 1ms));
    faults.extra_write_delay = 1us;  // The pause limits stay suspended.
    scenario.a.kill();
    (seed % 2 == 0 ? scenario.a : scenario.b).start();
    ASSERT_OK(array.run_for(1500ms + seed * 250ms));
    array.heal();
    ASSERT_OK(scenario.verify_and_heal());
  }
}

// Returns the longest wait of `write_count` writes to one block.
StatusOr<Duration> measure_longest_write(SimulatedArray& array, int write_count) {
  Duration longest_wait{};
  for (int count = 0; count < write_count; ++count) {
    const Duration start_time = array.get_simulation().get_time();
    const auto is_complete = std::make_shared<bool>(false);
    array.get_hosts().front().submit_io(
        {OperationType::write, other_volume_block.volume_id,
         other_volume_block.block_index * page_bytes},
        [is_complete](history::WriteId /*contents*/) { *is_complete = true; });
    RETURN_IF_ERROR(array.wait_until([&] { return *is_complete; }, 10s));
    longest_wait = std::max(longest_wait, array.get_simulation().get_time() - start_time);
  }
  return longest_wait;
}

// Returns the longest wait. The drive has segments of the survivor, and metadata that destage
// needs.
StatusOr<Duration> write_beside_hung_drive(int write_count) {
  constexpr uint32_t drive_index = 1;
  HomeScenario scenario(make_blocked_volume_options());
  SimulatedArray& array = scenario.array;
  RETURN_IF_ERROR(scenario.wait_until_destaged());
  scenario.a.kill();
  RETURN_IF_ERROR(array.write_block(other_volume_block).status());
  EXPECT_NE(scenario.faults.locate_page(other_volume_block).drive_index, drive_index);
  array.get_enclosure().get_storage_faults().hung_drive_index = drive_index;
  return measure_longest_write(array, write_count);
}

TEST(HungDrive, JournalPoolUsesTheOtherDrives) {
  ASSERT_OK_AND_ASSIGN(const Duration longest_wait, write_beside_hung_drive(350));
  EXPECT_GT(longest_wait, 500ms);  // The pool has reached that drive.
  EXPECT_LT(longest_wait, 2s);
}

TEST(KnownIssue, HungDriveOfAVolumesMetadataStopsItsWrites) {
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(write_beside_hung_drive(3000)), "DEADLINE_EXCEEDED");
}

TEST(HungDrive, JournalPoolWaitsIfEveryDriveIsSlow) {
  ArrayOptions options = make_blocked_volume_options();
  options.hosts.front().io_timeout = 30s;
  HomeScenario scenario(options);
  scenario.array.get_enclosure().get_storage_faults().extra_sync_delay = 1100ms;
  ASSERT_OK(measure_longest_write(scenario.array, 1));  // It may time out once.
  // A commit needs the write of its group, and then that of its index.
  ASSERT_OK_AND_ASSIGN(const Duration longest_wait, measure_longest_write(scenario.array, 5));
  EXPECT_LT(longest_wait, 3 * 1100ms);
}

TEST(KnownIssue, HungDriveBlocksTheReplayOfRecordsOnOtherDrives) {
  HomeScenario scenario(make_blocked_volume_options());
  SimulatedArray& array = scenario.array;
  scenario.b.kill();
  ASSERT_OK(array.write_block(other_volume_block));
  scenario.a.kill();
  array.get_enclosure().get_storage_faults().hung_drive_index = 1;  // In the half of b.
  scenario.b.start();
  const Status status = array.read_block(other_volume_block).status();
  ASSERT_OK(array.get_simulation().get_verdict());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()), "status");
}

}  // namespace
}  // namespace dyad::sim
