// What only the volumes of format level 4 do. CTest also runs the failover tests at that level.
#include "controller/control_plane/pool_space.h"
#include "controller/store/format/partition_assignment.h"
#include "sim/array/store_faults.h"
#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

// One shard, and so two partitions. Volume 1 is in that of a, and volume 2 in that of b.
ArrayOptions make_store_options(uint64_t volume_bytes) {
  return {.volumes = std::vector<VolumeOptions>(2, {.size_bytes = volume_bytes}),
          .cache_bytes = mib,
          .shard_count = 1,
          .format_level = store_format_level};
}

wire::ControllerReport get_own_report(SimulatedArray& array, Slot slot) {
  return array.get_controller(slot)
      .get_control_plane()
      ->get_view()
      .controllers[to_index(slot)]
      .report;
}

class StoreScenario : public testing::Test, protected SlowDestageScenario {
 protected:
  explicit StoreScenario(ArrayOptions options = make_store_options(256 * kib))
      : SlowDestageScenario(std::move(options)) {}

  Status wait_until_clean() {
    return array.poll_until([this] { return get_own_report(array, Slot::a).dirty_bytes() == 0; },
                            5s);
  }

  StorageFaults& faults = array.get_enclosure().get_storage_faults();
};

// Each of the two volumes is larger than the pool.
class FullPool : public StoreScenario {
 protected:
  FullPool() : StoreScenario(make_full_pool_options()) {
    array.get_hosts().front().accepts_full_pool = true;
    // A write waits for a region before it fails. Any storage fault suspends the pause limits.
    faults.extra_deallocation_delay = 1us;
  }

  static ArrayOptions make_full_pool_options() {
    ArrayOptions options = make_store_options(256 * mib);
    options.store.drive_bytes = 1664 * kib;
    return options;
  }

  // Returns the number of blocks that were written before one was refused.
  StatusOr<uint64_t> fill_pool(VolumeId volume_id) {
    HostNode& host = array.get_hosts().front();
    for (uint64_t block_count = 0;; ++block_count) {
      std::optional<history::WriteId> result;
      const Duration start_time = array.get_simulation().get_time();
      host.submit_io({OperationType::write, volume_id, block_count * page_bytes},
                     [&](history::WriteId write_id) { result = write_id; });
      RETURN_IF_ERROR(array.wait_until([&] { return result.has_value(); }, 20s));
      if (result == lost_contents) {
        refusal_latency = array.get_simulation().get_time() - start_time;
        return block_count;
      }
    }
  }

  void SetUp() override {
    ASSERT_GT(usable_bytes, mib);
    ASSERT_OK_AND_ASSIGN(const uint64_t block_count, fill_pool(1));
    ASSERT_GE(block_count * page_bytes, usable_bytes);
    written_bytes = static_cast<uint32_t>(block_count * page_bytes);
  }

  // Another partition can get all that volume 1 had.
  void expect_space_for_other_volume() {
    ASSERT_OK(array.run_for(3s));
    ASSERT_OK_AND_ASSIGN(const uint64_t block_count, fill_pool(2));
    EXPECT_GE(block_count * page_bytes, usable_bytes);
    EXPECT_OK(array.check_history());
  }

  const uint64_t usable_bytes = compute_usable_bytes(array.get_stored_config());
  uint32_t written_bytes = 0;
  Duration refusal_latency{};  // Of the last write that fill_pool submitted.
};

TEST_F(FullPool, RefusesWritesOnceNoOtherPartitionHasASpareRegion) {
  EXPECT_LT(refusal_latency, 500ms);

  const Duration start_time = array.get_simulation().get_time();
  ASSERT_OK_AND_ASSIGN(const history::WriteId result,
                       array.write_block({1, written_bytes / page_bytes}));
  EXPECT_EQ(result, lost_contents);
  EXPECT_LT(array.get_simulation().get_time() - start_time, 100ms);
}

TEST_F(FullPool, KeepsItsDataThroughATakeover) {
  a.kill();
  for (uint64_t index = 0; index <= written_bytes / page_bytes; ++index) {
    ASSERT_OK(array.read_block({1, index}));
  }
  EXPECT_OK(array.check_history());
}

TEST_F(FullPool, DiscardFreesSpace) {
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, 0, written_bytes}));
  expect_space_for_other_volume();
}

TEST_F(FullPool, ZeroingSectorsOfUnwrittenBlocksTakesNoSpace) {
  for (uint64_t index = 1; index <= 4000; ++index) {
    ASSERT_OK(array.run_io(
        {OperationType::write_zeroes, 1, written_bytes + index * page_bytes, sector_bytes}));
  }
  EXPECT_OK(wait_until_clean());
}

TEST_F(FullPool, PartitionsStopExchangingRegionsUnderLoad) {
  ASSERT_OK(fill_pool(2));
  b.kill();
  Simulation& simulation = array.get_simulation();
  const size_t start_count = simulation.count_messages("region_returned");
  for (uint64_t index = 0; index < 400; ++index) {
    const auto volume_id = static_cast<VolumeId>(1 + index % 2);
    ASSERT_OK(array.run_io({OperationType::deallocate, volume_id, index / 2 * page_bytes}));
    ASSERT_OK(array.write_block({volume_id, index / 2}));
    ASSERT_OK(array.run_for(20ms));
  }
  EXPECT_LE(simulation.count_messages("region_returned") - start_count, 8U);
}

TEST_F(FullPool, DeletingASnapshotFreesWhatOnlyItReads) {
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, 0, written_bytes}));
  ASSERT_OK(array.run_for(3s));
  const auto shared_bytes = static_cast<uint32_t>(round_down(usable_bytes / 2, page_bytes));
  for (uint64_t index = 0; index < shared_bytes / page_bytes; ++index) {
    ASSERT_OK(array.write_block({1, index}));
  }
  ASSERT_OK(administrator.wait_for_result(administrator.create_snapshot({.name = "old"}, {1})));
  ASSERT_OK_AND_ASSIGN(const uint64_t block_count, fill_pool(1));
  const auto has_snapshot_bytes = [&](uint64_t expected_bytes) {
    return measure_pool_space(b.get_control_plane()->get_view()).snapshot_bytes == expected_bytes;
  };
  EXPECT_OK(array.poll_until([&] { return has_snapshot_bytes(shared_bytes); }, 10s));

  ASSERT_OK(administrator.wait_for_result(administrator.delete_snapshot("old")));
  EXPECT_OK(array.poll_until([&] { return has_snapshot_bytes(0); }, 2s));
  for (uint64_t index = 0; index < shared_bytes / page_bytes / 2; ++index) {
    ASSERT_OK_AND_ASSIGN(const history::WriteId result,
                         array.write_block({1, block_count + index}));
    ASSERT_NE(result, lost_contents) << index;
  }
}

TEST_F(FullPool, ZeroingSectorsThatASnapshotSharesCannotStopDestage) {
  const uint64_t shared_bytes = round_down(usable_bytes / 2, page_bytes);
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, shared_bytes, written_bytes}));
  ASSERT_OK(array.run_for(3s));
  ASSERT_OK(administrator.wait_for_result(administrator.create_snapshot({.name = "old"}, {1})));
  ASSERT_OK(fill_pool(2));
  const uint64_t refusal_count = array.count_refused_writes();
  for (uint64_t offset = 0; offset < shared_bytes; offset += page_bytes) {
    ASSERT_OK(array.run_io({OperationType::write_zeroes, 1, offset, sector_bytes}));
  }
  EXPECT_GT(array.count_refused_writes(), refusal_count);
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, 0, written_bytes}));
  EXPECT_EQ(array.read_block({1, 0}).value_or(1), history::WriteId{0});
  EXPECT_OK(wait_until_clean());
}

TEST_F(FullPool, DeletionFreesSpace) {
  ASSERT_OK(administrator.wait_for_result(administrator.delete_volume(1)));
  expect_space_for_other_volume();
}

TEST_F(StoreScenario, ReportsSingleCopyDataUntilItsCheckpoint) {
  faults.extra_sync_delay = 100ms;
  ASSERT_OK(write_blocks(20));
  b.kill();
  ASSERT_OK(array.wait_for_message("evicted="));
  const auto get_single_copy_bytes = [this] {
    return get_own_report(array, Slot::a).single_copy_bytes();
  };
  ASSERT_OK(array.poll_until([&] { return get_single_copy_bytes() == 20 * page_bytes; }, 300ms));
  ASSERT_OK(array.poll_until([&] { return get_single_copy_bytes() == 0; }, 3s));

  a.replace_with_spare();
  a.start();
  EXPECT_OK(verify_and_heal());
}

TEST_F(StoreScenario, ServesThroughACrashWhileTwoDrivesDamageEveryWrite) {
  const StoreFaults write_faults(array, max_parity_count, /*fault_percent=*/100);
  workload.start();
  ASSERT_OK(run_under_load(300ms));
  a.kill();
  ASSERT_OK(run_under_load(300ms));
  ASSERT_OK(verify_and_heal());
  // One pass fills few segments, whose data columns may all avoid the two drives.
  for (int pass = 0; pass < 8; ++pass) {
    ASSERT_OK(workload.write_all_volumes());
    ASSERT_OK(wait_until_clean());
    ASSERT_OK(workload.read_all_volumes());
  }
  ASSERT_OK(array.run_for(200ms));  // For the controllers' next reports.
  ASSERT_OK(verify_and_heal());
  EXPECT_GT(array.get_simulation().count_messages("has written for repair"), 0);
}

TEST_F(StoreScenario, NamesItsWaitWhileNoDriveIsReadable) {
  ASSERT_OK(workload.write_all_volumes());
  faults.unreadable_extent = {.length_bytes = simulated_drive_bytes};
  b.kill();
  const auto get_wait_mask = [this] {
    return get_own_report(array, Slot::a).store().wait_cause_mask();
  };
  ASSERT_OK(array.poll_until([&] { return get_wait_mask() != 0; }, 3s));
  EXPECT_EQ(get_wait_mask(), 1U << static_cast<uint32_t>(WaitCause::failed_drives));

  faults = {};
  ASSERT_OK(array.poll_until([&] { return get_wait_mask() == 0; }, 1s));
  EXPECT_OK(verify_and_heal());
}

// The parameter is the LSN at which volumes begin. Volumes 1 and 3 share a partition. Volume 3 is
// never written, so no root lists it.
class StaleRoot : public testing::TestWithParam<Lsn> {};
INSTANTIATE_TEST_SUITE_P(InitialLsn, StaleRoot, testing::Values(0, Lsn{1} << 40));

TEST_P(StaleRoot, IsRefusedBelowTheCheckpointOfAVolume) {
  ArrayOptions options = make_store_options(256 * kib);
  options.volumes.emplace_back();
  options.initial_lsn = GetParam();
  IdleScenario scenario(options);
  SimulatedArray& array = scenario.array;
  ASSERT_OK(array.wait_until_settled());
  const auto wait_for_checkpoint = [&](Lsn record_count) {
    return array.wait_until(
        [&] { return array.get_reservation(1).marker >= GetParam() + record_count; }, 5s);
  };
  ASSERT_OK(array.write_block({}));
  ASSERT_OK(wait_for_checkpoint(1));
  SimulatedDrives& drives = array.get_enclosure().get_media().drives;
  const SimulatedDrives old_drives = drives;
  ASSERT_OK_AND_ASSIGN(const history::WriteId expected_contents, array.write_block({}));
  ASSERT_OK(wait_for_checkpoint(2));
  ASSERT_OK(array.run_for(200ms));  // For the release of b's copy.

  const Extent extent = to_extent(array.get_stored_config().store().partitions(0).root_extent());
  const auto copy_roots = [&](const SimulatedDrives& source) {
    std::vector<std::byte> data(extent.length_bytes);
    for (uint32_t index = 0; index < drive_count; ++index) {
      const DriveRange range{index, extent.offset_bytes, extent.length_bytes};
      source.read_range(range, data);
      drives.write_range(range, data);
    }
  };
  const SimulatedDrives new_drives = drives;
  copy_roots(old_drives);
  array.get_enclosure().get_storage_faults().extra_deallocation_delay = 1us;  // No pause limit.
  scenario.a.kill();
  const auto get_wait_mask = [&] {
    return get_own_report(array, Slot::b).store().wait_cause_mask();
  };
  EXPECT_OK(array.poll_until([&] { return get_wait_mask() != 0; }, 3s));
  EXPECT_EQ(get_wait_mask(), 1U << static_cast<uint32_t>(WaitCause::damaged_metadata));

  scenario.b.kill();
  copy_roots(new_drives);
  scenario.b.start();
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.read_block({}));
  EXPECT_EQ(contents, expected_contents);
}

// Volumes 1 and 3 share a partition, which b holds, and only a's cache has a record of volume 1.
TEST(OfflineVolume, IsRecoveredByADrainedController) {
  ArrayOptions options = make_store_options(256 * kib);
  options.volumes.emplace_back();
  SlowDestageScenario scenario(options);
  SimulatedArray& array = scenario.array;
  ASSERT_OK_AND_ASSIGN(const history::WriteId expected_contents, array.write_block({}));
  array.get_enclosure().get_storage_faults().failing_extent = {0, simulated_drive_bytes};
  scenario.b.replace_with_spare();
  Administrator& administrator = scenario.administrator;
  ASSERT_OK(administrator.wait_for_result(administrator.drain_controller(Slot::a)));
  scenario.a.kill();
  array.get_enclosure().get_storage_faults() = {};
  scenario.b.start();
  ASSERT_OK(array.write_block({.volume_id = 3}));
  ASSERT_EQ(array.get_owner(1), Slot::a);

  scenario.a.start();

  scenario.expect_contents({}, expected_contents);
  EXPECT_OK(array.poll_until([&] { return scenario.are_all_volumes_on(Slot::b); }, 2s));
}

// Volumes 1 and 3 share a partition of a, and only a's cache has a record of volume 1. The markers
// of its checkpoint are delayed, so b takes the partition without volume 1. Two drives lose that
// checkpoint's root, so b continues from the previous one.
TEST(OfflineVolume, GetsNoLateMarkerAfterItsPartitionHasMoved) {
  constexpr uint32_t root_copy_count = max_parity_count + 1;
  ArrayOptions options = make_store_options(256 * kib);
  options.volumes.emplace_back();
  SlowDestageScenario scenario(options);
  SimulatedArray& array = scenario.array;
  EnclosureNode& enclosure = array.get_enclosure();
  ASSERT_OK_AND_ASSIGN(const history::WriteId expected_contents, array.write_block({}));
  const Extent extent = to_extent(array.get_stored_config().store().partitions(0).root_extent());
  uint32_t copy_count = 0;
  enclosure.set_write_fault_selector([&](const DriveRange& range) {
    const bool is_root = range.offset_bytes - extent.offset_bytes < extent.length_bytes;
    if (is_root && ++copy_count == root_copy_count) {
      array.impair_link(Link::enclosure_a, {.delay = 450ms}, {});
    }
    return WriteFault{.kind = is_root && copy_count < root_copy_count ? WriteFault::lost
                                                                      : WriteFault::none};
  });
  enclosure.get_storage_faults().failing_extent = {0, simulated_drive_bytes};
  scenario.b.replace_with_spare();
  array.cut_link(Link::mirror);
  scenario.b.start();
  ASSERT_OK(array.run_for(500ms));
  enclosure.get_storage_faults() = {.extra_deallocation_delay = 1us};  // No pause limit.
  ASSERT_OK(array.wait_until([&] { return array.get_owner(first_partition_id) == Slot::b; }, 5s));
  ASSERT_EQ(array.get_owner(1), Slot::a);
  const Lsn checkpoint_lsn = array.get_reservation(1).marker;

  ASSERT_OK(array.run_for(1s));

  enclosure.set_write_fault_selector(nullptr);
  EXPECT_EQ(array.get_reservation(1).marker, checkpoint_lsn);
  array.heal();
  scenario.expect_contents({}, expected_contents);
}

// The sector's page cannot be read, so the checkpoint cannot pass the records after it.
TEST_F(StoreScenario, RewritesStalledRecordsToTheJournalWhenABatteryFails) {
  ASSERT_OK(write_blocks(2));
  ASSERT_OK(wait_until_clean());
  faults.unreadable_extent = {.length_bytes = simulated_drive_bytes};
  ASSERT_OK(array.run_io({OperationType::write, 1, 0, sector_bytes}));
  ASSERT_OK(array.write_block({1, 1}));
  a.get_cache().fail_battery();
  ASSERT_OK(wait_for_mode(VolumeMode::journaled));
  ASSERT_FALSE(is_complete_on_drives());

  ASSERT_OK(array.poll_until([this] { return is_complete_on_drives(); }, 5s));
  a.replace_with_spare();
  b.replace_with_spare();
  array.heal();
  EXPECT_OK(verify_and_heal());
}

}  // namespace
}  // namespace dyad::sim
