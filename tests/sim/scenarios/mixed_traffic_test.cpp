// Small requests beside restores, floods, discards and throttled or stalled volumes.
#include <gmock/gmock.h>

#include "common/base/work_meter.h"
#include "common/config/volume_edits.h"
#include "sim/scenarios/request_loop.h"

namespace dyad::sim {
namespace {

constexpr Duration max_small_request_wait = 50ms;
constexpr uint64_t mixed_drive_bytes_per_second = 40 * mib;

ArrayOptions make_mixed_options() {
  return {.enclosure = {.write_bytes_per_second = mixed_drive_bytes_per_second},
          .volumes = {{.size_bytes = 64 * mib}, {}, {.size_bytes = 8 * mib}},
          .cache_bytes = 16 * mib,
          .shard_count = 1,
          .transfer_limit_bytes = mib,
          .journal_record_capacity = 65536,
          .store = make_wide_store()};
}

HostIo make_write_io(VolumeId volume_id, uint32_t length_bytes) {
  return {.type = OperationType::write, .volume_id = volume_id, .length_bytes = length_bytes};
}

// The parameter is the size of the bulk writes. They total 2 MiB, or 50 ms of the drives' rate.
class MixedTraffic : public testing::TestWithParam<uint32_t>, protected Scenario {
 protected:
  MixedTraffic() : Scenario(make_level_2_options()) { workload.stop(); }

  // At level 3, a new array first uses the drives to preallocate its journal pool.
  static ArrayOptions make_level_2_options() {
    ArrayOptions options = make_mixed_options();
    options.format_level = 2;
    return options;
  }

  RequestLoop bulk_{array, 1, make_write_io(1, GetParam()), 2 * mib / GetParam()};
  RequestLoop small_{array, 0, make_write_io(1, page_bytes), 2, 1ms};
};

TEST_P(MixedTraffic, SmallWritesOfTheSameVolumePassBulkWritesThroughACrashAndASwap) {
  ASSERT_OK(array.poll_until([&] { return get_dirty_bytes(a) > 14 * mib; }, 5s));
  EXPECT_GT(bulk_.measure_waits(250ms).size() * GetParam(),
            mixed_drive_bytes_per_second / 4 * 8 / 10);
  EXPECT_LT(small_.measure_waits(100ms).back(), 5ms);
  a.kill();
  EXPECT_LT(small_.measure_waits(300ms).back(), max_small_request_wait);
  a.replace_with_spare();
  a.start();
  EXPECT_LT(small_.measure_waits(500ms).back(), max_small_request_wait);
  bulk_.stop();
  small_.stop();
  EXPECT_OK(workload.stop_and_verify());
}

INSTANTIATE_TEST_SUITE_P(FloodAndRestore, MixedTraffic, testing::Values(32 * kib, 256 * kib));

// One write of 1 MiB takes the drives 25 ms.
TEST(LargeWrite, LetsSmallWritesOfItsVolumePassBetweenItsSlices) {
  ArrayOptions options = make_mixed_options();
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.tuning.solo_write_through = false;
  }
  Scenario scenario(options);
  scenario.workload.stop();
  scenario.a.kill();
  RequestLoop small{scenario.array, 0, make_write_io(1, page_bytes), 1, 1ms};
  RequestLoop large{scenario.array, 1, make_write_io(1, mib), 1};
  ASSERT_OK(scenario.array.run_for(200ms));
  EXPECT_LT(small.measure_waits(300ms).back(), 15ms);
  EXPECT_GE(large.measure_waits(300ms).size(), 3);
  small.stop();
  large.stop();
  EXPECT_OK(scenario.workload.stop_and_verify());
}

// The restore has 0.8 s of the drives' rate outstanding.
TEST(LargeWrite, DoesNotWaitForTheWholeBacklogOfAnotherVolume) {
  ArrayOptions options = make_mixed_options();
  options.enclosure.write_bytes_per_second = 5 * mib;
  options.hosts = {{}, {.io_timeout = 30s, .keep_alive_timeout = 5s}};
  Scenario scenario(options);
  scenario.workload.stop();
  scenario.a.kill();
  RequestLoop restore{scenario.array, 1, make_write_io(1, 128 * kib), 32};
  RequestLoop other{scenario.array, 0, make_write_io(3, 64 * kib), 1};
  ASSERT_OK(scenario.array.run_for(1s));
  EXPECT_THAT(other.measure_waits(1500ms),
              testing::AllOf(testing::SizeIs(testing::Ge(3)), testing::Each(testing::Lt(500ms))));
}

TEST(LargeRead, StartsAgainWhenItsConfirmationIsLostWithThePartner) {
  SimulatedArray array(make_mixed_options());
  ASSERT_OK_AND_ASSIGN(const history::WriteId expected, array.run_io(make_write_io(1, mib)));
  ASSERT_OK(array.read_block({}));  // The window of large reads applies from here on.
  array.pause_controller(Slot::b);
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.run_io({.length_bytes = mib}));
  EXPECT_EQ(contents, expected);
  const Duration start_time = array.get_simulation().get_time();
  ASSERT_OK(array.read_block({}));
  ASSERT_OK(array.run_io({.length_bytes = mib}));
  EXPECT_LT(array.get_simulation().get_time() - start_time, max_small_request_wait);
}

// Returns how many commands a host needs for 32 writes, which its volume's limit holds for 0.8 s.
uint64_t count_commands_under_limit(const host::InitiatorOptions& host_options, size_t path_index) {
  ArrayOptions options = make_mixed_options();
  options.hosts = {host_options};
  Scenario scenario(options);
  scenario.workload.stop();
  Administrator& administrator = scenario.administrator;
  EXPECT_OK(administrator.wait_for_result(administrator.submit_edit("limit", [](auto& config) {
    return set_volume_limits(config, get_volume_name(1), {.bytes_per_second = 10 * mib});
  })));
  HostNode& host = scenario.array.get_hosts().front();
  const auto count_commands = [&] {
    uint64_t command_count = 0;
    for (const host::PathStatus& path : host.get_initiator().list_paths()) {
      EXPECT_EQ(path.reset_count, 0);
      command_count += path.command_count;
    }
    return command_count;
  };
  EXPECT_OK(scenario.array.wait_until([&] { return host.is_idle(); }));
  const uint64_t initial_count = count_commands();
  HostIo write = make_write_io(1, 256 * kib);
  write.path_index = path_index;
  for (; write.offset_bytes < 8 * mib; write.offset_bytes += write.length_bytes) {
    host.submit_io(write, [](history::WriteId) {});
  }
  EXPECT_OK(scenario.array.run_for(200ms));
  const Duration start_time = scenario.array.get_simulation().get_time();
  EXPECT_OK(scenario.array.run_io({.volume_id = 3, .path_index = path_index}));
  EXPECT_LT(scenario.array.get_simulation().get_time() - start_time, 10ms);
  EXPECT_OK(scenario.array.wait_until([&] { return host.is_idle(); }));
  return count_commands() - initial_count - 1;
}

TEST(ThrottledVolume, ReturnsCommandsToATunedHostBeforeItsTimeout) {
  EXPECT_GT(count_commands_under_limit({}, 0), 32);
}

TEST(ThrottledVolume, HoldsTheCommandsOfAStockHostOnBothControllers) {
  for (const size_t path_index : {size_t{0}, nvme_ports.size()}) {
    EXPECT_EQ(count_commands_under_limit({.io_timeout = 30s, .keep_alive_timeout = 5s}, path_index),
              32);
  }
}

// The cache holds so many records of volume 1 that one pass over them exceeds a callback's limit.
class BoundedWork : public testing::Test {
 protected:
  static constexpr uint64_t written_bytes = 96 * mib;
  static constexpr ControllerNodeOptions controller_options{
      .tuning = {.destage_threshold_percent = 100}};

  void SetUp() override {
    for (HostIo io = make_write_io(1, mib); io.offset_bytes < written_bytes;
         io.offset_bytes += mib) {
      ASSERT_OK(array_.run_io(io));
    }
  }

  Status wait_for_clean_cache(Slot slot) {
    RETURN_IF_ERROR(array_.run_for(200ms));
    return array_.poll_until([&] { return get_dirty_bytes(array_.get_controller(slot)) == 0; },
                             10s);
  }

  SimulatedArray array_{{.controllers = {controller_options, controller_options},
                         .volumes = {{.size_bytes = gib}, {}},
                         .cache_bytes = 104 * mib,
                         .shard_count = 1,
                         .transfer_limit_bytes = mib,
                         .journal_record_capacity = 65536}};
};

TEST_F(BoundedWork, DiscardsAndATakeoverRunInSlices) {
  HostNode& host = array_.get_hosts().front();
  HostIo discard{
      .type = OperationType::deallocate, .offset_bytes = 512 * mib, .length_bytes = 64 * mib};
  for (int index = 0; index < 64; ++index) {
    host.submit_io(discard, [](history::WriteId) {});
  }
  ASSERT_OK(array_.run_io({.type = OperationType::deallocate, .length_bytes = written_bytes}));
  array_.get_controller(Slot::a).kill();
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents,
                       array_.read_block({.block_index = written_bytes / page_bytes - 1}));
  EXPECT_EQ(contents, history::zero_contents);
  EXPECT_OK(wait_for_clean_cache(Slot::b));
}

TEST(BoundedWorkCheck, FailsAtALongCallback) {
  SimulatedArray array({});
  array.get_controller(Slot::a).get_process()->get_reactor(1).post([] { charge_work(2ms); });
  EXPECT_THAT(get_message(array.run_for(10ms)),
              testing::StartsWith("a callback worked for 2000 us"));
}

}  // namespace
}  // namespace dyad::sim
