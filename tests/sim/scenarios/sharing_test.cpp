// The features of format level 2: reservations, compare-and-write, limits and pattern records.
#include "common/config/volume_edits.h"
#include "sim/array/cluster_workload.h"
#include "sim/scenarios/request_loop.h"

namespace dyad::sim {
namespace {

using Edit = Callback<Status(wire::ArrayConfig&)>;

Status edit_config(Scenario& scenario, Edit edit) {
  Administrator& administrator = scenario.administrator;
  return administrator.wait_for_result(administrator.submit_edit("edit", std::move(edit)));
}

Status set_limits(Scenario& scenario, const VolumeLimitChange& change) {
  return edit_config(scenario, [change](wire::ArrayConfig& config) {
    return set_volume_limits(config, get_volume_name(1), change);
  });
}

Status run_operation(Scenario& scenario, const CommandResult& command) {
  RETURN_IF_ERROR(scenario.administrator.wait_for_result(command));
  return scenario.array.wait_until_settled();
}

Duration get_percentile(const std::vector<Duration>& waits, size_t percent) {
  return waits.at((waits.size() - 1) * percent / 100);
}

class EightHostCluster : public testing::Test, protected Scenario {
 protected:
  EightHostCluster()
      : Scenario({.volumes = std::vector<VolumeOptions>(3), .cluster_host_count = 9}) {}

  void SetUp() override { ASSERT_OK(cluster_.wait_for_progress()); }

  Status heal_and_verify() {
    RETURN_IF_ERROR(cluster_.wait_for_progress());
    RETURN_IF_ERROR(verify_and_heal());
    return cluster_.wait_for_progress();
  }

  ClusterWorkload cluster_{array, 10ms};  // Controller a owns its volume.
};

TEST_F(EightHostCluster, KeepsFencingAndItsCounterThroughATakeover) {
  a.kill();
  EXPECT_OK(heal_and_verify());
}

TEST_F(EightHostCluster, KeepsFencingAndItsCounterWhenADeposedOwnerWakes) {
  array.pause_controller(Slot::a);
  EXPECT_OK(heal_and_verify());
}

TEST_F(EightHostCluster, KeepsFencingAndItsCounterThroughTheReplacementOfBothControllers) {
  for (ControllerNode* controller : {&a, &b}) {
    controller->replace_with_spare();
    ASSERT_OK(heal_and_verify());
  }
}

TEST_F(EightHostCluster, KeepsFencingAndItsCounterThroughADoubleKill) {
  a.kill();
  b.kill();
  b.start();
  EXPECT_OK(heal_and_verify());
}

TEST_F(EightHostCluster, KeepsFencingAndItsCounterThroughAnUpgradeAndARollback) {
  ASSERT_OK(run_operation(*this, administrator.start_upgrade("1.1.0")));
  EXPECT_TRUE(do_both_run("1.1.0"));
  ASSERT_OK(run_operation(*this, administrator.start_rollback()));
  EXPECT_TRUE(do_both_run(factory_version));
  EXPECT_OK(heal_and_verify());
}

TEST(FormatLevel1, RefusesAFeatureUntilTheActivation) {
  Scenario scenario({.format_level = 1});
  EXPECT_ERROR(set_limits(scenario, {.operations_per_second = 5000}),
               "'volume limits' needs format level 2");
  ASSERT_OK(run_operation(scenario, scenario.administrator.start_activation()));
  ASSERT_OK(set_limits(scenario, {.operations_per_second = 5000}));
  EXPECT_OK(scenario.verify_and_heal());
}

class VolumeLimits : public testing::Test, protected Scenario {
 protected:
  void SetUp() override { ASSERT_OK(workload.stop_and_verify()); }
};

TEST_F(VolumeLimits, OperationLimitCoversAllPathsAndIsSharedByReadsAndWrites) {
  RequestLoop reads(array, 0, {.type = OperationType::read, .path_index = 0}, 4);
  RequestLoop writes(array, 1, {.type = OperationType::write, .path_index = nvme_ports.size()}, 4);
  ASSERT_OK(set_limits(*this, {.operations_per_second = 400}));
  ASSERT_OK(array.run_for(200ms));
  EXPECT_NEAR(reads.measure_waits(1s).size(), 200, 10);
  EXPECT_NEAR(writes.measure_waits(1s).size(), 200, 10);
}

TEST_F(VolumeLimits, BandwidthLimitChangesAndEndsOnline) {
  RequestLoop reads(array, 0, {.length_bytes = 16 * kib}, 2);
  ASSERT_OK(set_limits(*this, {.bytes_per_second = mib}));
  EXPECT_NEAR(reads.measure_waits(1s).size(), 64, 8);
  ASSERT_OK(set_limits(*this, {.bytes_per_second = 4 * mib}));
  EXPECT_NEAR(reads.measure_waits(1s).size(), 256, 16);
  ASSERT_OK(set_limits(*this, {.bytes_per_second = 0}));
  EXPECT_GT(reads.measure_waits(100ms).size(), 100);
}

TEST_F(VolumeLimits, RequestThatIsSentBackKeepsItsTurn) {
  ASSERT_OK(set_limits(*this, {.operations_per_second = 100}));
  RequestLoop reads(array, 0, {.length_bytes = sector_bytes}, 50);
  const auto waits = reads.measure_waits(4s);
  EXPECT_NEAR(waits.size(), 400, 10);
  EXPECT_LT(waits.back(), 600ms);  // 50 requests at 100 a second take 500 ms.
}

TEST_F(VolumeLimits, DeallocateDoesNotWaitBehindLimitedRequests) {
  ASSERT_OK(set_limits(*this, {.operations_per_second = 100}));
  RequestLoop reads(array, 0, {.length_bytes = sector_bytes}, 50);
  RequestLoop deallocations(array, 1, {.type = OperationType::deallocate}, 1, 5ms);
  EXPECT_GT(deallocations.measure_waits(200ms).size(), 20);
}

// Returns the ratio of a quiet volume's write p99 beside a flooded volume to its usual value.
double measure_flood_slowdown(ArrayOptions options, size_t flood_depth) {
  options.volumes = {{.size_bytes = 64 * mib}, {}, {.size_bytes = mib}};
  options.cache_bytes = 16 * mib;
  options.shard_count = 1;
  options.store = make_wide_store();
  Scenario scenario(std::move(options));
  scenario.workload.stop();
  RequestLoop quiet(scenario.array, 0, {.type = OperationType::write, .volume_id = 3}, 1, 4ms);
  const Duration idle_p99 = get_percentile(quiet.measure_waits(1s), 99);

  RequestLoop flood(scenario.array, 1, {.type = OperationType::write, .length_bytes = 16 * kib},
                    flood_depth);
  EXPECT_OK(scenario.array.poll_until([&] { return get_dirty_bytes(scenario.a) > 15 * mib; }, 5s));
  return to_milliseconds(get_percentile(quiet.measure_waits(1s), 99)) / to_milliseconds(idle_p99);
}

TEST(NoisyNeighbor, QuietVolumeDoesNotWaitForTheSpaceOfAFloodedCache) {
  EXPECT_LT(measure_flood_slowdown({.enclosure = {.write_bytes_per_second = 8 * mib}}, 8), 2);
}

// The large transfer limit widens the mirror window, so the flood overruns the reserve in one tick.
TEST(NoisyNeighbor, ReserveReturnsAfterABurstHasUsedItUp) {
  const ArrayOptions options{.enclosure = {.write_bytes_per_second = 16 * mib},
                             .transfer_limit_bytes = 512 * kib};
  EXPECT_LT(measure_flood_slowdown(options, 24), 2);
}

TEST(NoisyNeighbor, QuietVolumeDoesNotWaitBehindAFloodOnTheMirrorLink) {
  const ArrayOptions options{.network = {.window_bytes = 16 * kib},
                             .enclosure = {.write_bytes_per_second = 32 * mib},
                             .transfer_limit_bytes = 512 * kib};
  EXPECT_LT(measure_flood_slowdown(options, 24), 2);
}

// A resync has never ended in other systems while new writes congested the link. Here the hosts
// have more in flight than the link's window. The backlog can be neither destaged nor overwritten.
Duration measure_congested_resync(const std::string& priority) {
  constexpr uint64_t backlog_bytes = 4 * mib;
  const ControllerNodeOptions controller{.tuning = {.solo_write_through = false}};
  Scenario scenario({.network = {.max_delay = 4ms, .window_bytes = 64 * kib},
                     .controllers = {controller, controller},
                     .volumes = {{.size_bytes = backlog_bytes}, {}, {.size_bytes = mib}},
                     .cache_bytes = 4 * backlog_bytes,
                     .shard_count = 1,
                     .transfer_limit_bytes = 512 * kib,
                     .journal_record_capacity = 65536});
  SimulatedArray& array = scenario.array;
  scenario.workload.stop();
  EXPECT_OK(edit_config(
      scenario, [&](wire::ArrayConfig& config) { return set_resync_priority(config, priority); }));
  array.get_enclosure().get_storage_faults().failing_extent = array.get_reservation(1).extents[0];
  for (uint64_t offset = 0; offset < backlog_bytes; offset += 64 * kib) {
    EXPECT_OK(array.run_io(
        {.type = OperationType::write, .offset_bytes = offset, .length_bytes = 64 * kib}));
  }
  RequestLoop writes(array, 0, {.type = OperationType::write, .volume_id = 3}, 24);
  RequestLoop more_writes(array, 1, {.type = OperationType::write, .volume_id = 3}, 24);

  scenario.b.replace_with_spare();
  scenario.b.start();
  const Duration start_time = array.get_simulation().get_time();
  EXPECT_OK(array.poll_until([&] { return array.is_redundant(); }, 5s));
  const Duration duration = array.get_simulation().get_time() - start_time;
  writes.stop();
  more_writes.stop();
  array.heal();
  scenario.a.kill();
  EXPECT_OK(scenario.workload.stop_and_verify());
  return duration;
}

TEST(FieldFailureCongestion, ResyncEndsOnACongestedLinkAtEveryPriority) {
  const Duration low_duration = measure_congested_resync("low");
  EXPECT_LT(measure_congested_resync("normal"), low_duration * 3 / 4);
  EXPECT_LT(measure_congested_resync("high"), low_duration * 3 / 4);
}

// Other arrays have become slow for hours after they fell back to write-through.
TEST(FieldFailureWriteThrough, WritesDoNotWaitForTheDirtyCacheAndWriteBackReturns) {
  Scenario scenario({.enclosure = {.write_bytes_per_second = 4 * mib},
                     .volumes = {{.size_bytes = 8 * mib}, {}, {.size_bytes = 4 * mib}},
                     .cache_bytes = 8 * mib});
  scenario.workload.stop();
  RequestLoop fill(scenario.array, 1, {.type = OperationType::write, .length_bytes = 16 * kib}, 8);
  ASSERT_OK(scenario.array.poll_until([&] { return get_dirty_bytes(scenario.a) > 6 * mib; }, 5s));
  fill.stop();
  RequestLoop writes(scenario.array, 0, {.type = OperationType::write, .volume_id = 3}, 1, 5ms);
  const Duration write_back_median = get_percentile(writes.measure_waits(200ms), 50);

  scenario.b.kill();
  EXPECT_LT(writes.measure_waits(500ms).back(), 50ms);
  EXPECT_GT(get_dirty_bytes(scenario.a), 2 * mib);
  scenario.b.start();
  ASSERT_OK(scenario.array.wait_until_settled());
  EXPECT_LT(get_percentile(writes.measure_waits(200ms), 50), write_back_median * 3 / 2);
  writes.stop();
  EXPECT_OK(scenario.workload.stop_and_verify());
}

}  // namespace
}  // namespace dyad::sim
