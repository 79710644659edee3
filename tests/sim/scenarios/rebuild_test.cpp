// Failed drives are rebuilt and replaced, and a scrub repairs what no read would find.
#include "common/config/drive_edits.h"
#include "controller/store/drive_health/drive_health.h"
#include "sim/scenarios/drive_fault_scenario.h"

namespace dyad::sim {
namespace {

class RebuildScenario : protected DriveFaultScenario {
 protected:
  using DriveFaultScenario::DriveFaultScenario;

  wire::StoreConfig get_store() const { return array.get_stored_config().store(); }
  int count_tolerated() const { return count_tolerated_failures(get_store(), {}); }

  Status fail_drive(uint32_t drive_index) {
    faults.at(drive_index) = failed_drive;
    return administrator.wait_for_result(administrator.fail_drive(drive_index));
  }

  Status wait_until_rebuilt() {
    return array.poll_until([&] { return !is_rebuilding(get_store()); }, 10s);
  }

  // Flips a bit in each page of the drive's regions.
  void corrupt_drive(uint32_t drive_index) {
    const wire::StoreConfig store = get_store();
    for (const wire::PartitionConfig& partition : store.partitions()) {
      for (const Extent& region : list_extents(partition.regions())) {
        for (uint64_t offset = 0; offset < region.length_bytes; offset += page_bytes) {
          array.get_enclosure().get_media().drives.corrupt_range(
              {drive_index, region.offset_bytes + offset, page_bytes},
              array.get_simulation().get_random());
        }
      }
    }
  }

  // Returns the repaired and the lost pages.
  std::pair<uint64_t, uint64_t> run_scrub() {
    EXPECT_OK(administrator.wait_for_result(administrator.start_scrub()));
    EXPECT_OK(array.poll_until([&] { return !is_scrubbing(get_store()); }, 20s));
    std::pair<uint64_t, uint64_t> counts;
    const wire::StoreConfig store = get_store();
    for (const wire::PartitionConfig& partition : store.partitions()) {
      EXPECT_GT(partition.last_scrub().verified_bytes(), 0);
      counts.first += partition.last_scrub().repaired_page_count();
      counts.second += partition.last_scrub().lost_page_count();
    }
    return counts;
  }

  // Two more drives die, and new holders must find everything on the rest.
  Status verify_without_drives(uint32_t first_index, uint32_t second_index) {
    faults.at(first_index) = faults.at(second_index) = failed_drive;
    a.cut_power();
    b.cut_power();
    a.start();
    b.start();
    RETURN_IF_ERROR(array.wait_until_settled());
    return workload.stop_and_verify();
  }
};

class RebuildTest : public testing::Test, protected RebuildScenario {};

TEST_F(RebuildTest, HungAndFailingDrivesAreFailedAndRebuiltWithoutOperator) {
  faults[3] = hung_drive;
  faults[16] = failed_drive;
  workload.start();

  ASSERT_OK(array.poll_until([&] { return select_failed_drives(get_store()).count() == 2; }, 20s));
  ASSERT_OK(wait_until_rebuilt());

  EXPECT_EQ(select_failed_drives(get_store()), DriveMask().set(3).set(16));
  EXPECT_EQ(count_tolerated(), 2);
  EXPECT_OK(verify_without_drives(4, 17));
}

TEST_F(RebuildTest, IdleArrayFailsAndRebuildsFaultyDrives) {
  for (const auto& [drive_index, fault] :
       {std::pair(3, failed_drive),
        {16, hung_drive},
        {20, {.extra_read_delay = 50ms, .extra_write_delay = 50ms}}}) {
    faults.at(drive_index) = fault;
    ASSERT_OK(array.poll_until([&] { return get_store().drives(drive_index).failed(); }, 20s));
    ASSERT_OK(wait_until_rebuilt());
    EXPECT_EQ(describe_failure(get_store().drives(drive_index)),
              drive_index == 20 ? "stayed slow" : "has failed");
  }
  EXPECT_OK(verify_without_drives(4, 17));
}

TEST_F(RebuildTest, DriveThatKeepsNoRepairIsFailed) {
  corrupt_drive(7);
  corrupt_drive(20);
  array.get_enclosure().set_write_fault_selector([](const DriveRange& range) {
    return WriteFault{.kind = range.drive_index == 7 ? WriteFault::lost : WriteFault::none};
  });
  for (int count = 0; count < 4; ++count) {
    ASSERT_OK(workload.read_all_volumes());
  }
  ASSERT_OK(array.poll_until([&] { return get_store().drives(7).failed(); }, 20s));
  ASSERT_OK(wait_until_rebuilt());
  EXPECT_EQ(select_failed_drives(get_store()), DriveMask().set(7));
  EXPECT_EQ(describe_failure(get_store().drives(7)), "kept returning wrong data");
}

TEST_F(RebuildTest, RestoresRedundancyOfLeastProtectedSegmentsFirst) {
  faults.fill({.extra_read_delay = 100ms});  // So that reports catch each phase.
  ASSERT_OK(fail_drive(3));
  ASSERT_OK(fail_drive(16));
  EXPECT_EQ(count_tolerated(), 0);
  EXPECT_TRUE(
      absl::IsFailedPrecondition(administrator.wait_for_result(administrator.fail_drive(5))));

  ASSERT_OK(array.poll_until([&] { return count_tolerated() > 0; }, 10s));

  EXPECT_EQ(count_tolerated(), 1);
  const uint64_t generation = array.get_enclosure().get_stored_state().table.generation;
  ASSERT_OK(array.wait_until([&] {
    return std::min(a.get_control_plane()->get_view().generation,
                    b.get_control_plane()->get_view().generation) >= generation;
  }));
  EXPECT_OK(fail_drive(5));
  std::ranges::for_each(faults, [](DriveFault& fault) { fault.extra_read_delay = {}; });
  ASSERT_OK(wait_until_rebuilt());
  EXPECT_OK(verify_without_drives(4, 17));
}

TEST_F(RebuildTest, ContinuesThroughTakeover) {
  faults.fill({.extra_read_delay = 5ms});
  ASSERT_OK(fail_drive(3));
  ASSERT_OK(fail_drive(16));
  workload.start();
  ASSERT_OK(run_under_load(40ms));
  ASSERT_TRUE(is_rebuilding(get_store()));

  a.kill();

  ASSERT_OK(wait_until_rebuilt());
  a.start();
  ASSERT_OK(array.wait_until_settled());
  EXPECT_OK(verify_without_drives(4, 17));
}

TEST_F(RebuildTest, RepairsCorruptColumnInsteadOfCopyingIt) {
  corrupt_drive(7);
  ASSERT_OK(fail_drive(3));
  ASSERT_OK(wait_until_rebuilt());

  EXPECT_OK(verify_without_drives(7, 17));
}

class ManySegmentRebuildTest : public testing::Test, protected RebuildScenario {
 protected:
  static ArrayOptions make_options() {
    ArrayOptions options = make_drive_fault_options();
    use_small_segments(options);
    return options;
  }

  ManySegmentRebuildTest() : RebuildScenario(make_options()) {}
};

TEST_F(ManySegmentRebuildTest, WaitsForThirdDriveAndLosesNothing) {
  array.get_enclosure().get_storage_faults().extra_sync_delay = 1us;  // No pause limit applies.
  faults[9] = faults[16] = failed_drive;
  ASSERT_OK(fail_drive(3));
  ASSERT_OK(fail_drive(16));
  ASSERT_OK(array.run_for(15s));
  EXPECT_EQ(count_tolerated(), 0);
  EXPECT_FALSE(get_store().drives(9).failed());

  faults[3] = {};

  ASSERT_OK(array.poll_until([&] { return get_store().drives(9).failed(); }, 20s));
  ASSERT_OK(wait_until_rebuilt());
  faults[3] = failed_drive;
  EXPECT_OK(verify_without_drives(4, 17));
}

TEST_F(ManySegmentRebuildTest, LosesNothingIfThreeDrivesLeaveAndReturnMeanwhile) {
  array.get_enclosure().get_storage_faults().extra_sync_delay = 1us;  // No pause limit applies.
  faults.fill({.extra_read_delay = 20ms});
  ASSERT_OK(fail_drive(3));
  faults[5] = faults[9] = faults[20] = hung_drive;
  ASSERT_OK(array.run_for(15s));
  EXPECT_TRUE(is_rebuilding(get_store()));
  faults.fill({});
  faults[3] = failed_drive;
  ASSERT_OK(wait_until_rebuilt());
  EXPECT_EQ(select_failed_drives(get_store()), DriveMask().set(3));
  EXPECT_OK(verify_without_drives(4, 17));
}

TEST_F(ManySegmentRebuildTest, RebuildsDriveThatFailsAsAnotherRebuildEnds) {
  ASSERT_OK(fail_drive(3));
  ASSERT_OK(array.wait_for_message("has rebuilt"));
  ASSERT_OK(fail_drive(16));
  ASSERT_OK(wait_until_rebuilt());
  EXPECT_OK(verify_without_drives(4, 17));
}

TEST_F(ManySegmentRebuildTest, ReplacesOneDriveWhileAnotherIsRebuilt) {
  ASSERT_OK(fail_drive(3));
  ASSERT_OK(wait_until_rebuilt());
  faults.fill({.extra_read_delay = 20ms});
  ASSERT_OK(fail_drive(16));
  ASSERT_OK(administrator.wait_for_result(administrator.replace_drive(3)));
  ASSERT_TRUE(is_rebuilding(get_store()));
  std::ranges::for_each(faults, [](DriveFault& fault) { fault.extra_read_delay = {}; });
  ASSERT_OK(wait_until_rebuilt());
  EXPECT_EQ(run_scrub(), std::pair(0UL, 0UL));
  EXPECT_OK(verify_without_drives(4, 17));
}

TEST_F(ManySegmentRebuildTest, ReplacesDriveDuringItsOwnRebuild) {
  faults.fill({.extra_read_delay = 20ms});
  ASSERT_OK(fail_drive(3));
  ASSERT_OK(array.poll_until(
      [&] {
        return std::ranges::none_of(get_store().partitions(),
                                    &wire::PartitionConfig::changed_drive_mask);
      },
      5s));
  ASSERT_EQ(count_tolerated(), 1);
  corrupt_drive(3);
  faults[3] = {};
  ASSERT_OK(administrator.wait_for_result(administrator.replace_drive(3)));
  faults.fill({});
  ASSERT_OK(wait_until_rebuilt());
  EXPECT_EQ(run_scrub(), std::pair(0UL, 0UL));
  EXPECT_OK(verify_without_drives(4, 5));
}

TEST_F(ManySegmentRebuildTest, DriveThatReturnsAfterItsRebuildCausesNoScrubError) {
  ASSERT_OK(fail_drive(3));
  ASSERT_OK(fail_drive(16));
  ASSERT_OK(wait_until_rebuilt());
  ASSERT_OK(workload.write_all_volumes());
  faults[3] = {};
  EXPECT_EQ(run_scrub(), std::pair(0UL, 0UL));
  EXPECT_OK(verify_without_drives(4, 17));
}

TEST_F(RebuildTest, ReplacementIsBlankAndTakesDataBack) {
  EXPECT_FALSE(administrator.wait_for_result(administrator.replace_drive(3)).ok());
  ASSERT_OK(fail_drive(3));
  ASSERT_OK(wait_until_rebuilt());
  corrupt_drive(3);
  faults[3] = {};

  ASSERT_OK(administrator.wait_for_result(administrator.replace_drive(3)));

  EXPECT_EQ(get_store().drives(3).incarnation(), 1);
  EXPECT_EQ(run_scrub(), std::pair(0UL, 0UL));
  ASSERT_OK(array.run_for(1s));
  // No host has written, so it can only have taken data from the other drives.
  corrupt_drive(3);
  EXPECT_GT(run_scrub().first, 0);
  EXPECT_OK(verify_without_drives(4, 17));
}

TEST_F(RebuildTest, ScrubRepairsDataAndParityOfTwoCorruptDrives) {
  EXPECT_EQ(run_scrub(), std::pair(0UL, 0UL));
  corrupt_drive(7);
  corrupt_drive(20);

  const auto [repaired_count, lost_count] = run_scrub();

  EXPECT_GT(repaired_count, 0);
  EXPECT_EQ(lost_count, 0);
  EXPECT_EQ(run_scrub(), std::pair(0UL, 0UL));
  EXPECT_OK(verify_without_drives(4, 17));
}

TEST_F(RebuildTest, ScrubContinuesThroughTakeover) {
  const auto count_read_bytes = [](ControllerNode& controller) {
    const ArrayView view = controller.get_control_plane()->get_view();
    const wire::StoreReport& report = view.controllers[to_index(view.local_slot)].report.store();
    return report.traffic(static_cast<int>(DriveCause::scrub)).read_bytes();
  };
  run_scrub();
  ASSERT_OK(array.run_for(200ms));
  const uint64_t a_bytes = count_read_bytes(a);
  const uint64_t b_bytes = count_read_bytes(b);
  const uint64_t verified_bytes = sum_scrub_results(get_store()).verified_bytes();

  array.get_enclosure().get_storage_faults().extra_sync_delay = 1us;  // No pause limit applies.
  faults.fill({.extra_read_delay = 500ms});
  ASSERT_OK(administrator.wait_for_result(administrator.start_scrub()));
  ASSERT_OK(array.run_for(8s));
  ASSERT_TRUE(is_scrubbing(get_store()));
  a.kill();
  faults.fill({});
  ASSERT_OK(array.poll_until([&] { return !is_scrubbing(get_store()); }, 20s));
  ASSERT_OK(array.run_for(200ms));
  EXPECT_LT(count_read_bytes(b) - 2 * b_bytes, a_bytes * 9 / 10);
  EXPECT_GT(sum_scrub_results(get_store()).verified_bytes(), verified_bytes * 9 / 10);
}

TEST_F(RebuildTest, ScrubWaitsForSlowDrive) {
  faults[7].extra_read_delay = 30ms;
  EXPECT_EQ(run_scrub(), std::pair(0UL, 0UL));
  corrupt_drive(7);

  EXPECT_GT(run_scrub().first, 0);
}

TEST_F(RebuildTest, ScrubCountsPagesThatFourCorruptDrivesDestroy) {
  for (const uint32_t drive_index : {1, 7, 12, 20}) {
    corrupt_drive(drive_index);
  }
  EXPECT_GT(run_scrub().second, 0);
}

TEST_F(RebuildTest, ScrubRewritesUnreadableSector) {
  const wire::StoreConfig store = get_store();
  std::optional<DriveRange>& bad_range = array.get_enclosure().get_media().bad_range;
  uint64_t repaired_count = 0;
  // Some of these units are free.
  for (uint32_t unit_index = 0; unit_index < 12; ++unit_index) {
    bad_range = {5,
                 to_extent(store.partitions(0).regions(0)).offset_bytes +
                     uint64_t{unit_index} * store.geometry().unit_bytes(),
                 sector_bytes};
    const bool is_repaired = run_scrub().first > 0;
    EXPECT_EQ(is_repaired, !bad_range);
    repaired_count += is_repaired ? 1 : 0;
  }
  EXPECT_GT(repaired_count, 0);
}

TEST(ScrubSchedule, StartsOneScrubInEachInterval) {
  std::chrono::seconds unix_time = std::chrono::days(20'000);
  ArrayOptions options = make_drive_fault_options();
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.unix_time = &unix_time;
  }
  DriveFaultScenario scenario(options);
  const auto count_scrubs_after = [&](std::chrono::seconds duration) {
    unix_time += duration;
    EXPECT_OK(scenario.array.run_for(2s));
    return scenario.array.get_stored_config().store().scrub_number();
  };
  EXPECT_EQ(count_scrubs_after(scrub_interval - 1s), 0);
  EXPECT_EQ(count_scrubs_after(1s), 1);
  EXPECT_EQ(count_scrubs_after(scrub_interval - 1s), 1);
  EXPECT_EQ(count_scrubs_after(1s), 2);
}

class JournaledRebuildTest : public testing::Test, protected RebuildScenario {
 protected:
  JournaledRebuildTest() : RebuildScenario(make_drive_fault_options(/*has_batteries=*/false)) {}
};

TEST_F(JournaledRebuildTest, LeavesNoRecordOnFailedDrives) {
  workload.start();
  ASSERT_OK(run_under_load(20ms));
  ASSERT_OK(fail_drive(3));
  ASSERT_OK(fail_drive(16));
  ASSERT_OK(wait_until_rebuilt());
  ASSERT_OK(run_under_load(20ms));

  EXPECT_OK(verify_without_drives(4, 17));
}

TEST_F(JournaledRebuildTest, ScrubLeavesNoRecordOrRootOnCorruptPages) {
  ASSERT_OK(workload.write_all_volumes());
  for (const uint32_t drive_index : {0, 1}) {
    array.get_enclosure().get_media().drives.copy_drive(drive_index, {});
  }
  EXPECT_EQ(run_scrub().second, 0);
  EXPECT_EQ(sum_scrub_results(get_store()).skipped_segment_count(), 0);
  EXPECT_OK(verify_without_drives(2, 17));
}

// The write hole of RAID 6. Stripes are in flight at each power loss.
TEST_F(JournaledRebuildTest, TornStripesCostNoEarlierDataWithoutTwoDrives) {
  workload.start();
  for (uint32_t index = 0; index < drive_count; index += 4) {
    ASSERT_OK(run_under_load(array.get_simulation().get_random().draw_duration(5ms, 50ms)));
    a.cut_power();
    b.cut_power();
    array.get_enclosure().cut_power();
    faults.fill({});
    faults.at(index) = faults.at(index + 1) = failed_drive;
    array.get_enclosure().start();
    a.start();
    b.start();
    ASSERT_OK(array.wait_until_settled());
    ASSERT_OK(workload.read_all_volumes());
  }
  EXPECT_OK(workload.stop_and_verify());
}

// Each segment has a column on each of 12 devices, so none is left for a spare unit.
class WideSegmentRebuildTest : public testing::Test, protected RebuildScenario {
 protected:
  static ArrayOptions make_options() {
    ArrayOptions options = make_drive_fault_options();
    for (uint32_t index = 0; index < drive_count; ++index) {
      options.store.device_indexes.push_back(index % 12);
    }
    return options;
  }

  WideSegmentRebuildTest() : RebuildScenario(make_options()) {}
};

TEST_F(WideSegmentRebuildTest, MovesDataIntoNarrowerSegments) {
  ASSERT_OK(fail_drive(3));
  ASSERT_OK(fail_drive(15));
  ASSERT_OK(wait_until_rebuilt());

  faults[16] = faults[17] = failed_drive;
  EXPECT_OK(verify_without_drives(4, 5));
}

}  // namespace
}  // namespace dyad::sim
