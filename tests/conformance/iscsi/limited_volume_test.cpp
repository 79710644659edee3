// Commands beside those of a limited volume, on the same session or the same forwarding window.
#include "common/config/volume_edits.h"
#include "conformance/iscsi/iscsi_scenario.h"
#include "sim/scenarios/request_loop.h"

namespace dyad::sim {
namespace {

// Volume 1 is limited. Controller a also owns volume 3.
class LimitedVolume : public testing::Test, protected IscsiScenario {
 protected:
  static constexpr uint32_t large_bytes = 512 * kib;
  static constexpr uint32_t unlimited_lun = 2;

  LimitedVolume() : IscsiScenario(make_large_transfer_options()) {
    set_bandwidth_limit(2 * mib);
    const Exchange& probe = run_command(
        [&]() -> auto& { return host.submit_command(Slot::a, {.lun = unlimited_lun}); });
    EXPECT_EQ(probe.state, State::succeeded);
  }

  static ArrayOptions make_large_transfer_options() {
    ArrayOptions options{.volumes = std::vector(3, VolumeOptions{.size_bytes = 4 * mib}),
                         .cache_bytes = 16 * mib,
                         .shard_count = 1,
                         .transfer_limit_bytes = large_bytes};
    for (auto& host_options : options.hosts) {
      apply_linux_defaults(host_options);
    }
    return options;
  }

  void set_bandwidth_limit(uint64_t bytes_per_second) {
    EXPECT_OK(administrator.wait_for_result(
        administrator.submit_edit("set a limit", [=](wire::ArrayConfig& config) {
          return set_volume_limits(config, get_volume_name(1),
                                   {.bytes_per_second = bytes_per_second});
        })));
  }

  const Exchange& start_large_read(uint32_t lun) {
    return host.submit_command(
        Slot::a, {.lun = lun, .cdb = iscsi::make_block_cdb(0x88, 0, large_bytes / sector_bytes)},
        large_bytes);
  }

  void expect_forwarding_beside_reads(uint32_t read_bytes, OperationType type) {
    constexpr size_t path_index = nvme_ports.size();
    RequestLoop limited_reads(array, 0, {.length_bytes = read_bytes, .path_index = path_index},
                              mib / read_bytes);
    ASSERT_OK(array.run_for(500ms));
    RequestLoop requests(
        array, 1,
        {.type = type, .volume_id = 3, .length_bytes = large_bytes, .path_index = path_index}, 1,
        100ms);
    const std::vector<Duration> waits = requests.measure_waits(2s);
    ASSERT_GE(waits.size(), 3);
    EXPECT_LT(waits.back(), 600ms);
    EXPECT_GT(limited_reads.measure_waits(1s).size() * read_bytes, mib);
  }
};

TEST_F(LimitedVolume, LargeReadsLeaveTheForwardingWindowToAWaitingWrite) {
  expect_forwarding_beside_reads(64 * kib, OperationType::write);
}

TEST_F(LimitedVolume, SmallReadsLeaveTheForwardingWindowToAWaitingRead) {
  expect_forwarding_beside_reads(32 * kib, OperationType::read);
}

TEST_F(LimitedVolume, DelaysNoForwardedLargeReadOfAnotherVolume) {
  set_bandwidth_limit(mib);
  HostIo read{.length_bytes = large_bytes, .path_index = nvme_ports.size()};
  RequestLoop limited_reads(array, 0, read, 2);
  ASSERT_OK(array.run_for(1s));
  read.volume_id = 3;
  RequestLoop reads(array, 1, read, 1, 10ms);
  const std::vector<Duration> waits = reads.measure_waits(2s);
  ASSERT_GE(waits.size(), 3);
  EXPECT_LT(waits.back() / 1ms, 25);
  EXPECT_GE(limited_reads.measure_waits(2s).size(), 3);
}

TEST_F(LimitedVolume, IdenticalReadsKeepTheirTurns) {
  constexpr uint32_t read_bytes = 32 * kib;
  constexpr size_t queue_depth = 32;  // The limit allows that many reads in 500 ms.
  for (const Slot slot : all_slots) {
    std::vector<std::pair<const Exchange*, Duration>> reads(queue_depth);
    Duration longest_wait{};
    for (int step_index = 0; step_index < 3000; ++step_index) {
      const Duration now = array.get_simulation().get_time();
      for (auto& [read, start_time] : reads) {
        if (read == nullptr || read->state == State::succeeded) {
          read = &host.submit_command(
              slot, {.cdb = iscsi::make_block_cdb(0x88, 0, read_bytes / sector_bytes)}, read_bytes);
          start_time = now;
        }
        longest_wait = std::max(longest_wait, now - start_time);
      }
      ASSERT_OK(array.run_for(1ms));
    }
    EXPECT_LT(longest_wait / 1ms, 1000) << "slot index " << to_index(slot);
    ASSERT_OK(array.run_for(1s));
  }
}

TEST_F(LimitedVolume, HoldsNoBufferThatAnotherVolumeOfItsSessionNeeds) {
  for (int count = 0; count < 64; ++count) {
    start_large_read(0);
  }
  start_large_read(unlimited_lun);
  EXPECT_EQ(wait_for_state(start_large_read(unlimited_lun), 100ms), State::succeeded);
}

TEST_F(LimitedVolume, NewLimitFreesTheBuffersOfEarlierCommands) {
  set_bandwidth_limit(0);
  array.impair_link(Link::mirror, {.delay = 20ms}, {});
  for (int count = 0; count < 250; ++count) {
    start_large_read(0);
  }
  const Exchange& last_read = start_large_read(0);
  ASSERT_OK(array.run_for(1ms));
  set_bandwidth_limit(2 * mib);
  array.repair_link(Link::mirror);
  start_large_read(unlimited_lun);
  EXPECT_EQ(wait_for_state(start_large_read(unlimited_lun), 200ms), State::succeeded);
  EXPECT_EQ(last_read.state, State::pending);
}

}  // namespace
}  // namespace dyad::sim
