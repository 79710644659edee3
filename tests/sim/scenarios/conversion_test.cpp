// The activation of format level 4, the conversion of volumes, and the rollback (rule S12).
#include "common/config/conversion_space.h"
#include "sim/array/cluster_workload.h"
#include "sim/array/home_faults.h"
#include "sim/scenarios/conversion_scenario.h"
#include "sim/scenarios/random_load.h"

namespace dyad::sim {
namespace {

constexpr ConversionDirection to_store = ConversionDirection::to_store;
constexpr ConversionDirection to_home = ConversionDirection::to_home;

Status convert_back_and_forth(
    ConversionScenario& scenario, const std::function<void()>& check_each_level = [] {}) {
  for (const ConversionDirection direction : {to_store, to_home}) {
    RETURN_IF_ERROR(scenario.complete_command(scenario.start_conversion(direction)));
    scenario.expect_converted(direction);
    check_each_level();
  }
  return {};
}

TEST(Conversion, ActivationAndRollbackCanBeRepeatedFromEachLevel) {
  for (const uint32_t initial_level : {1, 2, 3}) {
    ArrayOptions options = make_conversion_options(to_store, initial_level, initial_level == 2);
    options.format_level = initial_level;
    ConversionScenario scenario(options);
    for (int round = 0; round < 2; ++round) {
      ASSERT_OK(scenario.complete_command(scenario.administrator.start_upgrade(store_version)));
      ASSERT_OK(convert_back_and_forth(scenario));
    }
    EXPECT_EQ(scenario.array.get_stored_config().takeover_count(), 0);
    EXPECT_OK(scenario.verify_cached_and_stored_data());
  }
}

TEST(Conversion, HostReservationsSurviveBothChangesOfLevel) {
  ArrayOptions options = make_conversion_options(to_store);
  options.cluster_host_count = 4;
  ConversionScenario scenario(options);
  ClusterWorkload cluster(scenario.array, 10ms);
  for (int round = 0; round < 3; ++round) {
    ASSERT_OK(cluster.wait_for_progress());
    ASSERT_OK(scenario.complete_command(scenario.administrator.start_upgrade(store_version)));
    ASSERT_OK(convert_back_and_forth(scenario));
  }
  EXPECT_OK(cluster.wait_for_progress());
}

TEST(Conversion, NextOwnerContinuesFromTheStoredCursor) {
  for (const ConversionDirection direction : {to_store, to_home}) {
    ArrayOptions options = make_conversion_options(direction);
    ConversionScenario scenario(options);
    scenario.start_conversion(direction);
    ASSERT_OK(scenario.wait_until_partly_copied(direction));
    const uint64_t cursor = scenario.get_cursor();
    scenario.array.get_controller(scenario.array.get_owner(1)).kill();
    ASSERT_OK(scenario.run_under_load(500ms));
    EXPECT_GE(scenario.get_cursor(), cursor);
    scenario.array.heal();
    ASSERT_OK(scenario.wait_until_settled_under_load());
    EXPECT_EQ(scenario.array.get_simulation().count_messages("conversion_cancelled"), 0);
    EXPECT_OK(scenario.verify_cached_and_stored_data());
  }
}

TEST(Conversion, RollbackReversesACopyInTheMiddle) {
  ArrayOptions options = make_conversion_options(to_store);
  ConversionScenario scenario(options);
  scenario.start_conversion(to_store);
  ASSERT_OK(scenario.wait_until_partly_copied(to_store));
  ASSERT_OK(scenario.complete_command(scenario.start_conversion(to_home)));
  scenario.expect_converted(to_home);
  EXPECT_GT(scenario.array.get_simulation().count_messages("conversion_cancelled"), 0);
  EXPECT_OK(scenario.verify_cached_and_stored_data());
}

TEST(Conversion, WithdrawnRollbackReturnsEveryVolumeToTheStore) {
  ArrayOptions options = make_conversion_options(to_home);
  options.volumes[0].size_bytes = 2 * mib;
  ConversionScenario scenario(options);
  Administrator& administrator = scenario.administrator;
  scenario.start_conversion(to_home);
  ASSERT_OK(scenario.array.poll_until(
      [&] {
        return !std::ranges::all_of(scenario.array.get_stored_config().volumes(), has_family);
      },
      10s));
  ASSERT_OK(administrator.wait_for_result(administrator.pause_upgrade()));
  ASSERT_OK(scenario.run_under_load(1s));
  EXPECT_TRUE(is_in_store(scenario.array.get_stored_config().volumes(0)));

  ASSERT_OK(scenario.complete_command(administrator.start_rollback()));
  scenario.expect_converted(to_store);
  ASSERT_OK(scenario.complete_command(scenario.start_conversion(to_home)));
  scenario.expect_converted(to_home);
  EXPECT_OK(scenario.verify_cached_and_stored_data());
}

TEST(Conversion, UnwrittenRangesOfAThinVolumeAreSkipped) {
  for (const uint32_t initial_level : {2, 3}) {
    ArrayOptions options = make_conversion_options(to_store);
    options.format_level = initial_level;
    options.volumes[0] = {.size_bytes = tib, .unused_bytes = tib - mib};
    options.store = make_wide_store();
    options.store.drive_bytes = 256 * gib;
    options.store.geometry->region_unit_count = 512;
    ConversionScenario scenario(options);
    const Duration start_time = scenario.array.get_simulation().get_time();
    ASSERT_OK(convert_back_and_forth(scenario));
    EXPECT_LT(scenario.array.get_simulation().get_time() - start_time, 15s);
    EXPECT_OK(scenario.array.run_io({OperationType::read, 1, 500 * gib}));
    EXPECT_OK(scenario.verify_cached_and_stored_data());
  }
}

TEST(Conversion, LostSectorsStayLostAndTheirNeighborsReadable) {
  constexpr BlockAddress lost_block{.volume_id = 1, .block_index = 5};
  ConversionScenario scenario(make_conversion_options(to_store));
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.verify_cached_and_stored_data());
  ASSERT_OK(array.write_block(lost_block));
  ASSERT_OK(array.run_for(2s));
  HomeFaults faults(array);
  faults.corrupt_range(faults.locate_page(lost_block));
  uint64_t failed_read_count = 0;
  for (HostNode& host : array.get_hosts()) {
    host.may_fail_read = [&](const HostIo& io) {
      ++failed_read_count;
      return io.volume_id == lost_block.volume_id;
    };
  }
  const auto run_sector_io = [&](OperationType type, uint64_t sector) {
    return array.run_io(
        {type, 1, lost_block.block_index * page_bytes + sector * sector_bytes, sector_bytes});
  };
  ASSERT_OK_AND_ASSIGN(const history::WriteId expected_contents,
                       run_sector_io(OperationType::write, 2));

  ASSERT_OK(convert_back_and_forth(scenario, [&] {
    failed_read_count = 0;
    EXPECT_EQ(run_sector_io(OperationType::read, 2).value(), expected_contents);
    EXPECT_OK(array.read_block({.volume_id = 1, .block_index = lost_block.block_index + 1}));
    EXPECT_EQ(failed_read_count, 0);
    EXPECT_OK(run_sector_io(OperationType::read, 3));
    EXPECT_EQ(failed_read_count, 1);
  }));
  EXPECT_OK(scenario.verify_cached_and_stored_data());
}

TEST(Conversion, FailedDriveEndsTheCopyOfARollbackAndNoHostNotices) {
  ArrayOptions options = make_conversion_options(to_home);
  options.volumes = {{.size_bytes = 8 * mib}};
  ConversionScenario scenario(options);
  scenario.start_conversion(to_home);
  ASSERT_OK(scenario.wait_until_partly_copied(to_home));
  scenario.array.get_enclosure().get_drive_faults()[7] = {.is_failed = true};
  for (int round = 0; round < 30; ++round) {
    ASSERT_OK(scenario.run_under_load(100ms));
  }
  EXPECT_GT(scenario.array.get_simulation().count_messages("conversion_cancelled"), 0);
  EXPECT_TRUE(is_in_store(scenario.array.get_stored_config().volumes(0)));
  scenario.array.heal();
  ASSERT_OK(scenario.wait_until_settled_under_load());
  scenario.expect_converted(to_home);
  EXPECT_OK(scenario.verify_cached_and_stored_data());
}

TEST(Conversion, FloodOfWritesDoesNotPreventTheSwitch) {
  for (const ConversionDirection direction : {to_store, to_home}) {
    ArrayOptions options = make_conversion_options(direction);
    options.enclosure.write_bytes_per_second = 8 * mib;
    options.volumes = {{.size_bytes = 8 * mib}};
    for (ControllerNodeOptions& controller : options.controllers) {
      controller.tuning.max_conversion_bytes_per_second = 0;
    }
    options.cache_bytes = 6 * mib;
    options.journal_record_capacity = 4096;
    options.store = make_wide_store();
    ConversionScenario scenario(options);
    RandomLoad flood(scenario.array, 0,
                     {.volume_ids = {1}, .length_bytes = 16 * kib, .max_depth = 16});
    ASSERT_OK(scenario.array.run_for(1s));
    ASSERT_OK(scenario.administrator.wait_for_result(scenario.start_conversion(direction)));
    ASSERT_OK(scenario.array.poll_until(
        [&] { return !needs_conversion(scenario.array.get_stored_config().volumes(0), direction); },
        30s));
    flood.stop();
    EXPECT_LT(flood.find_longest_wait(0s), 1s) << "the pause limit without a fault";
    ASSERT_OK(scenario.array.wait_until_settled());
    EXPECT_OK(scenario.verify_cached_and_stored_data());
  }
}

// Each of the eight volumes has 2 MiB of every drive, and about 1 MiB of data.
ArrayOptions make_crowded_options(uint64_t free_drive_bytes) {
  ArrayOptions options = make_conversion_options(to_store);
  options.volumes.assign(8, {.size_bytes = 40 * mib, .unused_bytes = 39 * mib});
  options.store.drive_bytes = 8 * 2 * mib + 512 * kib + free_drive_bytes;
  options.enclosure.drive_bytes = options.store.drive_bytes;
  return options;
}

TEST(Conversion, RegionsComeFromFreedExtentsAndReturnForARollback) {
  ConversionScenario scenario(make_crowded_options(3 * mib));
  ASSERT_OK(scenario.run_under_load(1s));
  ASSERT_OK(scenario.complete_command(scenario.start_conversion(to_store)));
  scenario.expect_converted(to_store);
  ASSERT_OK(scenario.workload.write_all_volumes());
  ASSERT_OK(scenario.complete_command(scenario.start_conversion(to_home)));
  scenario.expect_converted(to_home);
  EXPECT_OK(scenario.verify_cached_and_stored_data());
}

TEST(Conversion, ActivationNamesTheMissingSpaceAndTheNeedForOvercommitment) {
  ArrayOptions options = make_crowded_options(1 * mib);
  options.store.allows_overcommitment = false;
  ConversionScenario scenario(options);
  ASSERT_OK(scenario.run_under_load(1s));
  const Status status = scenario.administrator.wait_for_result(scenario.start_conversion(to_store));
  EXPECT_ERROR(status, "MiB of drive space is missing");
  EXPECT_ERROR(status, "dyad pool set --overcommit on");
  EXPECT_FALSE(scenario.array.get_stored_config().has_store());
}

TEST(Conversion, RollbackIsRefusedWhileTheSizesExceedTheDrives) {
  ConversionScenario scenario(make_conversion_options(to_home));
  Administrator& administrator = scenario.administrator;
  ASSERT_OK(administrator.wait_for_result(
      administrator.submit_edit("overcommit", [](wire::ArrayConfig& config) {
        return resize_volume(config, simulated_drive_bytes, get_volume_name(idle_volume_id), gib);
      })));
  EXPECT_ERROR(administrator.wait_for_result(scenario.start_conversion(to_home)),
               "of drive space is missing");
  ASSERT_OK(administrator.wait_for_result(administrator.delete_volume(idle_volume_id)));
  ASSERT_OK(scenario.complete_command(scenario.start_conversion(to_home)));
  scenario.expect_converted(to_home);
}

TEST(Conversion, SnapshotRefusesARollbackButACloneDoesNot) {
  ConversionScenario scenario(make_conversion_options(to_home));
  Administrator& administrator = scenario.administrator;
  ASSERT_OK(administrator.wait_for_result(administrator.create_snapshot({.name = "before"}, {1})));
  ASSERT_OK(scenario.run_under_load(200ms));
  ASSERT_OK(administrator.wait_for_result(administrator.clone_volume(1, "before")));
  EXPECT_ERROR(administrator.wait_for_result(scenario.start_conversion(to_home)), "snapshots");
  ASSERT_OK(administrator.wait_for_result(administrator.delete_snapshot("before")));
  ASSERT_OK(scenario.complete_command(scenario.start_conversion(to_home)));
  scenario.expect_converted(to_home);
  ASSERT_OK(scenario.complete_command(administrator.start_upgrade(store_version)));
  ASSERT_OK(scenario.complete_command(scenario.start_conversion(to_store)));
  EXPECT_OK(scenario.verify_cached_and_stored_data());
}

}  // namespace
}  // namespace dyad::sim
