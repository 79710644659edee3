// What a fault of one volume, or of one of its writes, does to the other volumes.
#include <gtest/gtest-spi.h>

#include "sim/scenarios/home_scenario.h"

namespace dyad::sim {
namespace {

TEST(BlockedVolume, LostBlockThatStopsARollbackLeavesOtherVolumesTheirChecksums) {
  constexpr BlockAddress other_block{.volume_id = 3, .block_index = 5};
  ArrayOptions options = make_home_options(2);
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.tuning.drive_scrub_interval = 1h;
  }
  HomeScenario scenario(options);
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.activate_level_3());
  ASSERT_OK(scenario.write_home(tested_block));
  ASSERT_OK(scenario.write_home(other_block));
  scenario.corrupt_block(tested_block);
  ASSERT_EQ(array.read_block(tested_block).value(), lost_contents);
  // The new owner learns of the loss only after the announcement.
  ASSERT_OK(scenario.change_owner());
  ASSERT_OK(scenario.wait_for_loss_report(""));
  ASSERT_OK(scenario.administrator.wait_for_result(scenario.administrator.start_rollback()));
  ASSERT_OK(scenario.wait_for_loss_report(describe_loss(tested_block)));
  ASSERT_OK(array.run_for(10s));

  EXPECT_EQ(array.get_stored_config().upgrade().pending_format_level(), 0);
  scenario.corrupt_block(other_block);
  EXPECT_EQ(array.read_block(other_block).value(), lost_contents);
}

TEST(BlockedVolume, StallBehindABacklogLeavesJournalSpaceForOtherVolumes) {
  ArrayOptions options = make_home_options(3, {.size_bytes = 16 * mib, .unused_bytes = 15 * mib});
  options.enclosure.write_bytes_per_second = 2 * mib;
  options.cache_bytes = 2 * mib;
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.battery_backed = false;
  }
  HomeScenario scenario(options);
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.write_home(tested_block));
  const DriveRange range = scenario.faults.locate_page(tested_block);
  StorageFaults& faults = array.get_enclosure().get_storage_faults();
  faults.unreadable_extent = {range.offset_bytes, range.length_bytes};
  faults.unreadable_drive_index = range.drive_index;
  for (uint64_t index = 0; index < 600; ++index) {
    ASSERT_OK(array.write_block({1, 1000 + 2 * index}));
  }
  ASSERT_OK(scenario.run_sector_io(OperationType::write, 3));
  // Overwrites take journal space, but no cache space.
  int overwrite_count = 0;
  while (array.run_io({OperationType::write, 1, mib, 16 * kib}).ok()) {
    ++overwrite_count;
  }
  fmt::print("overwrite_count={}\n", overwrite_count);

  for (int count = 0; count < 200; ++count) {
    ASSERT_OK(array.run_io({OperationType::write, 3, 0, 16 * kib}, 1));
  }
}

TEST(KnownIssue, HungWriteOfOneVolumeBlocksTheTakeoverOfAnother) {
  HomeScenario scenario;
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.write_home({.volume_id = 3}));
  ASSERT_EQ(array.get_owner(3), Slot::a);
  // Only the destage of volume 1 submits a write during the fault.
  StorageFaults& faults = array.get_enclosure().get_storage_faults();
  faults.extra_write_delay = 1h;
  ASSERT_OK(array.write_block(tested_block));
  ASSERT_OK(array.run_for(1s));
  faults.extra_write_delay = 1us;  // The pause limits stay suspended.
  ASSERT_OK(array.read_block({.volume_id = 3}));

  scenario.a.kill();
  const Status status = array.read_block({.volume_id = 3}).status();
  ASSERT_OK(array.get_simulation().get_verdict());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()), "status");
}

}  // namespace
}  // namespace dyad::sim
