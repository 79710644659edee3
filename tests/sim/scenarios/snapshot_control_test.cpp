// The control plane of snapshots: attempts through failures, restores, schedules and the clock.
#include "common/config/retention_edits.h"
#include "common/config/schedule_edits.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

// Volume 1 is on controller a, and volume 2 on b.
class SnapshotControl : public testing::Test, protected IdleScenario {
 protected:
  SnapshotControl() : IdleScenario(make_options()) {}

  static ArrayOptions make_options() {
    ArrayOptions options{.volumes = std::vector<VolumeOptions>(2),
                         .shard_count = 1,
                         .format_level = store_format_level};
    for (ControllerNodeOptions& controller : options.controllers) {
      controller.unix_time = &unix_time;
    }
    return options;
  }

  Status run_command(const CommandResult& result) { return administrator.wait_for_result(result); }

  std::vector<wire::Snapshot> list_snapshots() {
    const ArrayView view =
        (b.get_control_plane() != nullptr ? b : a).get_control_plane()->get_view();
    std::vector<wire::Snapshot> snapshots;
    for (const uint64_t id : list_snapshot_ids(*view.records, 0, UINT32_MAX)) {
      snapshots.push_back(load_snapshot(*view.records, id).value());
    }
    return snapshots;
  }
  wire::VolumeConfig get_volume(int index) const {
    return array.get_stored_config().volumes(index);
  }

  // Returns how long a write to the volume takes.
  StatusOr<Duration> time_write(VolumeId volume_id) {
    const Duration start_time = array.get_simulation().get_time();
    RETURN_IF_ERROR(array.write_block({volume_id, 0}).status());
    return array.get_simulation().get_time() - start_time;
  }

  static inline std::chrono::seconds unix_time = std::chrono::days(20'000);
};

// The parameter is the time from the command to the failure, in steps of 100 us.
class InterruptedSnapshot : public SnapshotControl, public testing::WithParamInterface<int> {
 protected:
  CommandResult interrupt_snapshot(Slot requester) {
    administrator.select_controller(requester);
    CommandResult result = administrator.create_snapshot({.name = "pair"}, {1, 2});
    EXPECT_OK(array.run_for(GetParam() * 100us));
    a.kill();
    return result;
  }
};

TEST_P(InterruptedSnapshot, IsRepeatedAfterTheOtherOwnerFails) {
  ASSERT_OK(run_command(interrupt_snapshot(Slot::b)));
  ASSERT_EQ(list_snapshots().size(), 1U);
  EXPECT_OK(run_command(administrator.clone_volume(1, "pair")));
}

TEST_P(InterruptedSnapshot, HoldsNoWriteAndLeavesNoHalfAfterItsRequesterFails) {
  interrupt_snapshot(Slot::a);
  ASSERT_OK_AND_ASSIGN(const Duration duration, time_write(2));
  EXPECT_LT(duration, 200ms);
  ASSERT_OK(array.run_for(500ms));
  EXPECT_EQ(get_volume(0).snapshot_count(), list_snapshots().size());
  EXPECT_EQ(get_volume(1).snapshot_count(), list_snapshots().size());
}

TEST_P(InterruptedSnapshot, ARestoreThatHasBegunEndsOnTheSurvivor) {
  ASSERT_OK_AND_ASSIGN(const history::WriteId first, array.write_block({1, 0}));
  ASSERT_OK_AND_ASSIGN(const history::WriteId second, array.write_block({2, 0}));
  ASSERT_OK(run_command(administrator.create_snapshot({.name = "pair"}, {1, 2})));
  ASSERT_OK(workload.write_all_volumes());
  administrator.select_controller(Slot::a);
  administrator.restore_snapshot("pair");
  ASSERT_OK(array.wait_until([&] { return is_restoring(get_volume(0)); }));
  ASSERT_OK(array.run_for(GetParam() * 500us));
  a.kill();
  ASSERT_OK(array.poll_until([&] { return get_volume(0).restore_count() == 1; }, 3s));
  EXPECT_EQ(get_volume(1).restore_count(), 1U);
  EXPECT_EQ(array.read_block({1, 0}).value(), first);
  EXPECT_EQ(array.read_block({2, 0}).value(), second);
}

INSTANTIATE_TEST_SUITE_P(Steps, InterruptedSnapshot,
                         testing::Values(0, 1, 2, 3, 4, 5, 6, 8, 12, 18, 24, 32));

TEST_F(SnapshotControl, AnAttemptThatLastsTooLongIsAbandonedAndRepeated) {
  a.kill();
  ASSERT_OK(array.wait_for_message("recovered=1"));
  // In `solo`, a barrier is committed by the journal.
  StorageFaults& faults = array.get_enclosure().get_storage_faults();
  faults.extra_sync_delay = 400ms;
  const CommandResult result = administrator.create_snapshot({.name = "pair"}, {1, 2});
  ASSERT_OK(array.wait_for_message("is abandoned", 300ms));
  EXPECT_TRUE(list_snapshots().empty());
  faults.extra_sync_delay = {};
  ASSERT_OK(run_command(result));
  EXPECT_EQ(list_snapshots().size(), 1U);
}

TEST_F(SnapshotControl, ADeletedVolumeKeepsItsWritesThroughATakeover) {
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.write_block({1, 0}));
  ASSERT_OK(run_command(administrator.retain_volume(1)));
  a.replace_with_spare();
  ASSERT_OK(array.wait_for_message("recovered=1"));
  ASSERT_OK(run_command(administrator.undelete_volume(1)));
  ASSERT_OK(array.run_for(1s));  // The hosts discover it.
  EXPECT_EQ(array.read_block({1, 0}).value(), contents);
}

TEST_F(SnapshotControl, TheOwnerSettlesAnAttemptThatIsNeverPublished) {
  administrator.select_controller(Slot::a);
  const auto discard_versions = [](const ArrayView& view, wire::ArrayConfig& config, RecordEditor&,
                                   VersionSource& versions) {
    RETURN_IF_ERROR(versions.freeze_volumes(view, config, {&config.volumes(1)}).status());
    return absl::CancelledError("the requester gives up");
  };
  EXPECT_ERROR(run_command(administrator.submit_version_command("freeze", discard_versions)),
               "gives up");
  EXPECT_EQ(get_volume(1).settled_attempt_id(), 0U);
  EXPECT_OK(array.poll_until([&] { return get_volume(1).settled_attempt_id() != 0; }, 20s));
}

TEST_F(SnapshotControl, AScheduleHasOneSnapshotInEachPeriodThroughFailovers) {
  ASSERT_OK(run_command(administrator.submit_edit("schedule", [](wire::ArrayConfig& config) {
    return create_schedule(config, {"often", {"vol1", "vol2"}, 2, 100});
  })));
  const uint64_t start_time_us = array.get_stored_config().store().schedules(0).due_time_us();
  for (ControllerNode* controller : {&a, &b, &a}) {
    ASSERT_OK(array.run_for(1990ms));
    controller->kill();
    ASSERT_OK(array.run_for(2500ms));
    controller->start();
    ASSERT_OK(array.wait_until_settled());
  }
  const std::vector<wire::Snapshot> snapshots = list_snapshots();
  ASSERT_GE(snapshots.size(), 7U);
  const uint64_t origin_us = std::min(start_time_us, snapshots[0].creation_time_us());
  for (size_t index = 0; index < snapshots.size(); ++index) {
    EXPECT_EQ(snapshots[index].name(), format_numbered_name("often", index + 1));
    EXPECT_EQ((snapshots[index].creation_time_us() - origin_us + 100ms / 1us) / (2s / 1us), index);
  }
}

TEST_F(SnapshotControl, NoClockAndNoRestartEndsALockEarly) {
  const Duration end_time = array.get_simulation().get_time() + 10s;
  ASSERT_OK(run_command(administrator.create_snapshot(
      {.name = "locked", .retention_s = 10, .is_locked = true}, {1})));
  ASSERT_OK(run_command(administrator.retain_volume(2)));
  unix_time += std::chrono::days(400);
  ASSERT_OK(array.run_for(2s));
  a.crash();
  ASSERT_OK(array.run_for(2s));
  EXPECT_ERROR(run_command(administrator.delete_snapshot("locked")), "is locked");
  b.crash();
  ASSERT_OK(array.poll_until([&] { return get_volume(0).snapshot_count() == 0; }, 15s));
  EXPECT_GE(array.get_simulation().get_time(), end_time);
  EXPECT_EQ(array.get_stored_config().store().deleted_volumes_size(), 1);
}

TEST_F(SnapshotControl, TheClockOutlastsAFailureOfBothControllers) {
  ASSERT_OK(run_command(administrator.retain_volume(2)));
  const uint64_t start_time_us = array.get_stored_config().store().retention_time_us();
  ASSERT_OK(array.run_for(62s));
  a.kill();
  b.kill();
  EXPECT_GE(array.get_stored_config().store().retention_time_us(), start_time_us + 60s / 1us);
}

}  // namespace
}  // namespace dyad::sim
