// The data path of snapshots (rule S11).
#include "sim/array/snapshot_workload.h"
#include "sim/scenarios/request_loop.h"
#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

// Volume 1 is on controller a, and volume 2 on b.
struct BarrierScenario : SlowDestageScenario {
  explicit BarrierScenario(ArrayOptions options) : SlowDestageScenario(std::move(options)) {}

  static ArrayOptions make_store_options(uint64_t seed, uint64_t write_bytes_per_second) {
    ArrayOptions options = make_options(store_format_level, /*has_batteries=*/true);
    options.seed = seed;
    options.shard_count = 1;
    options.enclosure.write_bytes_per_second = write_bytes_per_second;
    options.volumes = {{.size_bytes = 2 * mib}, {.size_bytes = 2 * mib}};
    return options;
  }

  Status take_snapshot(const std::vector<VolumeId>& volume_ids) {
    const std::string name = snapshots.start_snapshot(volume_ids);
    return array.wait_for_message(fmt::format("result of 'create snapshot {}': OK", name));
  }

  Status verify_snapshots() {
    workload.stop();
    array.heal();
    RETURN_IF_ERROR(snapshots.resolve_commands(100));
    RETURN_IF_ERROR(workload.read_all_volumes());
    return snapshots.check_history();
  }

  SnapshotWorkload snapshots{array, workload};
};

TEST(Barrier, WaitsForNoDestageInAFullCache) {
  BarrierScenario scenario(BarrierScenario::make_store_options(1, 4 * mib));
  SimulatedArray& array = scenario.array;
  RequestLoop first_writes(array, 0, {OperationType::write, 1}, 16);
  RequestLoop second_writes(array, 1, {OperationType::write, 2}, 16);
  ASSERT_OK(array.wait_for_message("waits for cache space"));
  for (int count = 0; count < 10; ++count) {
    ASSERT_OK(array.run_for(37ms));
    const Duration start_time = array.get_simulation().get_time();
    ASSERT_OK(scenario.take_snapshot({1, 2}));
    EXPECT_LT(array.get_simulation().get_time() - start_time, 25ms);
  }
  EXPECT_GT(get_dirty_bytes(scenario.a), array.get_options().cache_bytes / 3);
  first_writes.stop();
  second_writes.stop();
  EXPECT_OK(scenario.verify_snapshots());
}

// A host writes the volumes in turn, and waits for each acknowledgement. Controller b gets its
// barriers several writes later than a.
TEST(Barrier, KeepsTheOrderOfWritesToVolumesOfBothControllers) {
  BarrierScenario scenario(BarrierScenario::make_store_options(1, 0));
  SimulatedArray& array = scenario.array;
  scenario.b.get_process()->get_reactor(0).set_slowdown(3ms);
  bool is_writing = true;
  std::function<void(uint64_t)> write_block = [&](uint64_t index) {
    array.get_hosts().front().submit_io(
        {OperationType::write, static_cast<VolumeId>(1 + index % 2), index % 64 * page_bytes},
        [&, index](history::WriteId) { is_writing ? write_block(index + 1) : void(); });
  };
  write_block(0);
  for (int count = 0; count < 20; ++count) {
    ASSERT_OK(array.run_for(array.get_simulation().get_random().draw_duration(1ms, 10ms)));
    ASSERT_OK(scenario.take_snapshot({1, 2}));
  }
  is_writing = false;
  EXPECT_OK(scenario.verify_snapshots());
}

// The joiner has the snapshot's records, and gets their successors before it would get the barrier.
TEST(Barrier, AJoinerKeepsTheRecordsThatABarrierInItsBacklogProtects) {
  BarrierScenario scenario(BarrierScenario::make_store_options(1, 2 * mib));
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.write_blocks(200));
  ASSERT_OK(array.run_for(20ms));
  const Lsn last_frozen_lsn = 200;
  scenario.b.kill();
  ASSERT_OK(scenario.wait_for_mode(VolumeMode::solo));
  ASSERT_OK(scenario.take_snapshot({1}));
  ASSERT_OK(array.write_block({1, 199}));
  scenario.b.start();
  ASSERT_OK(scenario.wait_for_mode(VolumeMode::mirrored));
  scenario.a.kill();
  ASSERT_LT(array.get_reservation(1).marker, last_frozen_lsn);
  ASSERT_OK(array.wait_for_message("recovered="));
  ASSERT_OK(
      array.poll_until([&] { return array.get_reservation(1).marker > last_frozen_lsn; }, 10s));
  EXPECT_OK(scenario.verify_snapshots());
}

TEST(Barrier, ARestoreAndItsUndoHideTheRecordsThatWereCached) {
  BarrierScenario scenario(BarrierScenario::make_store_options(1, 0));
  SimulatedArray& array = scenario.array;
  Administrator& administrator = scenario.administrator;
  ASSERT_OK_AND_ASSIGN(const history::WriteId old_contents, scenario.write_blocks(100));
  ASSERT_OK(administrator.wait_for_result(administrator.create_snapshot({.name = "old"}, {1})));
  ASSERT_OK_AND_ASSIGN(const history::WriteId new_contents, scenario.write_blocks(100));
  RequestLoop reads(array, 0, {OperationType::read, 1}, 4);
  for (const auto& [name, expected_contents] :
       {std::pair("old", old_contents), std::pair("before-restore.1", new_contents)}) {
    ASSERT_OK(administrator.wait_for_result(administrator.restore_snapshot(name)));
    scenario.expect_contents({1, 99}, expected_contents);
  }
  reads.stop();
  ASSERT_OK(array.run_for(100ms));
}

}  // namespace
}  // namespace dyad::sim
