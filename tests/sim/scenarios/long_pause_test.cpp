// Pauses above the limit. Each test is expected to fail at its last check.
#include <gtest/gtest-spi.h>

#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

TEST(KnownIssue, WritesBeyondTheCacheAndTheDrivesExceedThePauseLimit) {
  SlowDestageScenario scenario(
      SlowDestageScenario::make_options(/*format_level=*/3, /*has_batteries=*/true));
  HostNode& host = scenario.array.get_hosts().front();
  for (uint64_t index = 0; index < 1024; ++index) {
    host.submit_io({OperationType::write, 1, index * page_bytes}, [](history::WriteId) {});
  }
  const Status status = scenario.array.wait_until([&] { return host.is_idle(); }, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(status), "pause limit of 2 s");
}

// A commit has two FUA writes in sequence, and the host times out after 250 ms.
TEST(KnownIssue, SlowSyncsWithoutBatteriesExceedTheIoTimeoutInEachAttempt) {
  ArrayOptions options{.format_level = 3};
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.battery_backed = false;
  }
  IdleScenario scenario(options);
  SimulatedArray& array = scenario.array;
  ASSERT_OK(array.wait_until_settled());
  array.get_enclosure().get_storage_faults().extra_sync_delay = 130ms;
  HostNode& host = array.get_hosts().front();
  host.submit_io({.type = OperationType::write}, [](history::WriteId) {});
  const Status status = array.wait_until([&] { return host.is_idle(); }, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(status), "timeout after 3000 ms");
}

// The drive reads of an attempt that has timed out still use the link, and delay the next attempt.
TEST(KnownIssue, SlowEnclosureLinkOfASoloOwnerExceedsTheIoTimeoutInEachAttempt) {
  IdleScenario scenario({.network = {.max_delay = 17us, .window_bytes = 6 * kib},
                         .shard_count = 1,
                         .transfer_limit_bytes = 32 * kib,
                         .format_level = 2});
  SimulatedArray& array = scenario.array;
  Administrator& administrator = scenario.administrator;
  ASSERT_OK(administrator.wait_for_result(administrator.drain_controller(Slot::b)));
  ASSERT_OK(array.run_for(500ms));
  array.impair_link(Link::enclosure_a, {}, {.bytes_per_second = 512 * kib});
  HostNode& host = array.get_hosts().front();
  for (const VolumeId volume_id : {1, 2, 3, 4}) {
    host.submit_io({OperationType::read, volume_id, 0, 128 * kib}, [](history::WriteId) {});
  }
  const Status status = array.wait_until([&] { return host.is_idle(); }, 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(status), "pause limit of 2 s");
}

TEST(KnownIssue, HostThatSilentlyLosesTheOwnerWaitsWhileTheMirrorLinkIsDown) {
  ArrayOptions options{.format_level = 3};
  for (auto& host_options : options.hosts) {
    apply_linux_defaults(host_options);
  }
  IdleScenario scenario(options);
  SimulatedArray& array = scenario.array;
  array.cut_link(Link::mirror);
  ASSERT_OK(array.run_for(5s));
  ASSERT_OK(array.read_block({}));

  array.cut_link(array.get_owner(1) == Slot::a ? Link::hosts_a : Link::hosts_b);
  const Status status = array.read_block({}).status();
  ASSERT_OK(array.get_simulation().get_verdict());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()), "status");
}

}  // namespace
}  // namespace dyad::sim
