// Pauses above the limit. Each test is expected to fail at its last check.
#include <gtest/gtest-spi.h>

#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

TEST(KnownIssue, WritesBeyondTheCacheAndTheDrivesExceedThePauseLimit) {
  SlowDestageScenario scenario(
      SlowDestageScenario::make_options(level_3_version, /*has_batteries=*/true));
  HostNode& host = scenario.array.get_hosts().front();
  for (uint64_t index = 0; index < 1024; ++index) {
    host.submit_io({OperationType::write, 1, index * page_bytes}, [](history::WriteId) {});
  }
  const Status status = scenario.array.wait_until([&] { return host.is_idle(); }, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(status), "pause limit of 2 s");
}

TEST(KnownIssue, HostThatSilentlyLosesTheOwnerWaitsWhileTheMirrorLinkIsDown) {
  ArrayOptions options{.initial_version = level_3_version};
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
