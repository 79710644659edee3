// Destage beside slow discards, and the checksums and allocation map of format level 3.
#include "lab/history/sector_data.h"
#include "sim/scenarios/home_scenario.h"

namespace dyad::sim {
namespace {

TEST(Destage, SlowDiscardAtLevel2DoesNotDelayAnotherVolumesCheckpoint) {
  HomeScenario scenario(make_home_options(2, {.size_bytes = mib}));
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.wait_until_destaged());
  const Lsn discarded_volume_lsn = array.get_reservation(1).marker;
  array.get_enclosure().get_storage_faults().extra_deallocation_delay = 8s;
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, 0, mib}));
  ASSERT_OK(array.run_io({OperationType::write, 1, 0, 768 * kib}));
  ASSERT_OK(array.run_for(1500ms));

  const Lsn other_volume_lsn = array.get_reservation(3).marker;
  ASSERT_OK(array.write_block({.volume_id = 3}));
  EXPECT_OK(array.wait_until([&] { return array.get_reservation(3).marker > other_volume_lsn; }));
  EXPECT_EQ(array.get_reservation(1).marker, discarded_volume_lsn);
}

// Small caches and a continuous scrub keep batches, write-throughs, deallocations and reads of the
// same few blocks under way at each fault. Reads follow it before a write can hide its damage.
TEST(HomeWrite, InterruptionAtAnyStepCausesNoErrorAndNoStaleData) {
  for (uint64_t seed = 0; seed < 24 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ArrayOptions options = make_home_options(3);
    options.seed = seed;
    options.volumes = {{.size_bytes = seed % 4 == 0 ? 256 * kib : 32 * kib}};
    options.cache_bytes = 64 * kib;
    options.enclosure.cached_read_percent = 20;
    for (ControllerNodeOptions& controller : options.controllers) {
      controller.tuning.destage_threshold_percent = 0;
      controller.tuning.metadata_cache_bytes = seed % 3 == 0 ? 0 : mib;
      controller.tuning.drive_scrub_interval = 10ms;
    }
    SimulatedArray array(options);
    Workload workload(array,
                      {.zeroing_percent = 15, .hot_percent = 20, .max_length_bytes = 8 * kib});
    Random& random = array.get_simulation().get_random();
    for (int fault_index = 0; fault_index < 6; ++fault_index) {
      ControllerNode& owner = array.get_controller(Slot::a);
      if (seed % 2 == 0) {
        array.get_controller(Slot::b).kill();
      }
      workload.start();
      workload.start_burst(400);
      ASSERT_OK(array.run_for(random.draw_duration(40ms, 80ms)));
      workload.stop();
      if (fault_index % 3 != 0) {
        owner.crash();
      }
      if (fault_index % 3 != 1) {
        array.get_enclosure().cut_power();
      }
      array.heal();
      ASSERT_OK(workload.read_all_volumes());
      ASSERT_OK(array.wait_until_settled());
      ASSERT_OK(workload.read_all_volumes());
    }
    EXPECT_OK(array.check_history());
    EXPECT_EQ(array.get_simulation().count_messages("lost block"), 0);
  }
}

class HomeStoreTest : public testing::Test, protected HomeScenario {};

TEST_F(HomeStoreTest, CheckpointOfADiscardDoesNotWaitForItsDeallocation) {
  ASSERT_OK(write_home(tested_block));
  array.get_enclosure().get_storage_faults().extra_deallocation_delay = 3s;
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, 0, 64 * kib}));

  ASSERT_OK(wait_until_destaged());
  EXPECT_FALSE(is_deallocated(tested_block));
  EXPECT_EQ(array.read_block(tested_block).value(), history::zero_contents);
  array.heal();
  EXPECT_OK(array.poll_until([&] { return is_deallocated(tested_block); }, 10s));
}

TEST_F(HomeStoreTest, NextOwnerDeallocatesAnInterruptedDiscard) {
  ASSERT_OK(write_home(tested_block));
  // The reclaimer's first step stalls, so that the second discard stays in its queue.
  ASSERT_OK(array.write_block({}));
  ASSERT_OK(wait_until_destaged());
  array.get_enclosure().get_storage_faults().extra_deallocation_delay = 1s;
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, 0}));
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, tested_block.block_index * page_bytes}));
  ASSERT_OK(wait_until_destaged());
  a.kill();
  ASSERT_OK(array.run_for(1s));
  ASSERT_FALSE(is_deallocated(tested_block));

  array.heal();
  EXPECT_OK(array.poll_until([&] { return is_deallocated(tested_block); }, 10s));
}

TEST_F(HomeStoreTest, CorruptBlockFailsOnlyItsOwnReadsUntilItIsWritten) {
  ASSERT_OK(write_home(tested_block));
  corrupt_block(tested_block);

  EXPECT_EQ(array.read_block(tested_block).value(), lost_contents);
  EXPECT_OK(array.read_block(neighbor_block));
  EXPECT_OK(wait_for_loss_report(describe_loss(tested_block)));

  faults.forbid_losses();
  ASSERT_OK(write_home(tested_block));
  EXPECT_OK(wait_for_loss_report(""));
  EXPECT_OK(workload.stop_and_verify());
}

TEST_F(HomeStoreTest, ScrubReportsACorruptBlockThatNoHostReads) {
  ASSERT_OK(write_home(tested_block));
  corrupt_block(tested_block);
  EXPECT_OK(wait_for_loss_report(describe_loss(tested_block)));
}

TEST_F(HomeStoreTest, RecordWithNoGoodCopyStopsNeitherDestageNorResync) {
  std::array<std::byte, sector_bytes> first_sector{};
  history::generate_sectors(
      {.volume_key = 1, .sector_index = tested_block.block_index * page_bytes / sector_bytes},
      array.write_block(tested_block).value(), first_sector);
  b.replace_with_spare();
  CachePage* page = a.get_cache().find_page(first_sector);
  ASSERT_NE(page, nullptr);
  std::memset(page, 0, sector_bytes);
  faults.allow_loss(tested_block);

  array.heal();
  ASSERT_OK(array.wait_until_settled());
  ASSERT_OK(wait_until_destaged());
  EXPECT_OK(wait_for_loss_report(describe_loss(tested_block)));
  EXPECT_EQ(array.read_block(tested_block).value(), lost_contents);
}

TEST_F(HomeStoreTest, SectorWriteRestoresOnlyItsOwnSectorOfACorruptBlock) {
  ASSERT_OK(write_home(tested_block));
  corrupt_block(tested_block);
  const history::WriteId write_id = run_sector_io(OperationType::write, 3).value();
  ASSERT_OK(wait_until_destaged());
  ASSERT_OK(change_owner());

  for (uint32_t sector = 0; sector < page_bytes / sector_bytes; ++sector) {
    EXPECT_EQ(run_sector_io(OperationType::read, sector).value(),
              sector == 3 ? write_id : lost_contents);
  }
}

TEST_F(HomeStoreTest, EitherCopyOfAMapNodeIsRepairedFromTheOther) {
  ASSERT_OK(write_home(tested_block));
  for (const uint32_t copy_index : {0, 1}) {
    for (uint32_t level = 0; level < map_level_count; ++level) {
      faults.corrupt_range(faults.locate_node(tested_block, level, copy_index));
    }
    ASSERT_OK(change_owner());
    ASSERT_OK(workload.stop_and_verify());
  }
}

TEST_F(HomeStoreTest, BlocksOfADestroyedMapNodeAreLostUntilTheyAreWritten) {
  ASSERT_OK(write_home(tested_block));
  for (const uint32_t copy_index : {0, 1}) {
    faults.corrupt_range(faults.locate_node(tested_block, 1, copy_index));
  }
  faults.allow_loss(tested_block);
  faults.allow_loss(neighbor_block);
  ASSERT_OK(change_owner());
  EXPECT_EQ(array.read_block(tested_block).value(), lost_contents);

  const history::WriteId write_id = array.write_block(tested_block).value();
  ASSERT_OK(wait_until_destaged());
  ASSERT_OK(change_owner());
  EXPECT_EQ(array.read_block(tested_block).value(), write_id);
  EXPECT_EQ(array.read_block(neighbor_block).value(), lost_contents);
}

TEST_F(HomeStoreTest, SpareWithLevel2FirmwareSurvivesTheTrialOfADefectiveImage) {
  const std::string version = fmt::format("1.1.0{}", unbootable_suffix);
  ASSERT_OK(administrator.wait_for_result(administrator.start_upgrade(version)));
  ASSERT_OK(array.wait_for_message("step=evacuate"));
  a.replace_with_spare(outdated_version);

  EXPECT_OK(verify_and_heal());
  EXPECT_TRUE(do_both_run(factory_version));
}

TEST(HomeMigration, ActivationBuildsTheChecksumsOfASparseVolume) {
  HomeScenario scenario(make_home_options(
      2, {.size_bytes = max_volume_bytes, .unused_bytes = max_volume_bytes - 128 * kib}));
  const BlockAddress block{.volume_id = 1, .block_index = 33 * tib / page_bytes};
  ASSERT_OK(scenario.write_home(block));
  ASSERT_OK(scenario.activate_level_3());
  ASSERT_OK(scenario.array.wait_for_message("volume 1: the scrub has built its checksums"));

  scenario.corrupt_block(block);
  EXPECT_EQ(scenario.array.read_block(block).value(), lost_contents);
  EXPECT_OK(scenario.workload.stop_and_verify());
}

TEST(HomeMigration, WriteOfAShortLastBlockEndsItsLoss) {
  constexpr uint64_t last_offset = tested_block.block_index * page_bytes;
  HomeScenario scenario(make_home_options(2, {.size_bytes = last_offset + sector_bytes}));
  ASSERT_OK(scenario.activate_level_3());
  ASSERT_OK(scenario.run_sector_io(OperationType::write, 0));
  ASSERT_OK(scenario.wait_until_destaged());
  scenario.corrupt_block(tested_block);
  ASSERT_OK(scenario.wait_for_loss_report(describe_loss(tested_block)));

  ASSERT_OK(scenario.run_sector_io(OperationType::write, 0));
  EXPECT_OK(scenario.wait_for_loss_report(""));
}

TEST(HomeMigration, ActivationUnderLoadResumesAfterAFault) {
  for (uint64_t seed = 0; seed < 24 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ArrayOptions options = make_home_options(
        2, {.size_bytes = 4 * gib + 64 * kib, .unused_bytes = 4 * gib - 64 * kib});
    options.seed = seed;
    options.cache_bytes = 128 * kib;
    HomeScenario scenario(options);
    scenario.workload.start();
    ASSERT_OK(scenario.run_under_load(200ms));
    ASSERT_OK(scenario.administrator.wait_for_result(scenario.administrator.start_activation()));
    ASSERT_OK(scenario.run_under_load(seed * 2ms));
    if (seed % 3 == 2) {
      scenario.array.get_enclosure().cut_power();
    } else {
      scenario.array.get_controller(to_slot(seed % 3)).kill();
    }
    ASSERT_OK(scenario.run_under_load(100ms));
    scenario.array.heal();
    ASSERT_OK(scenario.array.wait_until_settled());
    EXPECT_EQ(scenario.array.get_stored_config().format_level(), 3);
    EXPECT_OK(scenario.verify_and_heal());
  }
}

TEST(NewVolumeMap, FirstDiscardHidesTheDataOfAnInterruptedBatch) {
  IdleScenario scenario(make_home_options(3));
  SimulatedArray& array = scenario.array;
  HomeFaults faults(array);
  faults.corrupt_range(faults.locate_page(tested_block));  // Home data that the map does not list.
  ASSERT_OK(
      array.run_io({OperationType::deallocate, 1, tested_block.block_index * page_bytes}).status());
  ASSERT_OK(array.poll_until([&] { return array.get_reservation(1).marker > 0; }, 5s));

  array.get_controller(array.get_owner(1)).kill();

  ASSERT_OK(scenario.workload.stop_and_verify());
}

}  // namespace
}  // namespace dyad::sim
