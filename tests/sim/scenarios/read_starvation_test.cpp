// Reads that saturate the drive connection delay no other volume beyond the pause limit.
#include "sim/scenarios/request_loop.h"

namespace dyad::sim {
namespace {

TEST(ReadStarvation, FloodLeavesAShareOfTheDriveQueueForOtherVolumes) {
  ArrayOptions options{.volumes = {{.size_bytes = 64 * mib}, {}, {}}, .shard_count = 1};
  options.format_level = 2;  // Without a map, every read needs a drive.
  options.hosts.resize(2);
  IdleScenario scenario(options);
  SimulatedArray& array = scenario.array;
  ASSERT_EQ(array.get_owner(1), Slot::a);
  ASSERT_EQ(array.get_owner(3), Slot::a);
  array.impair_link(Link::enclosure_a, {}, {.bytes_per_second = 8 * mib});

  HostIo read{.type = OperationType::read, .length_bytes = page_bytes};
  RequestLoop flood{array, 0, read, 600};
  ASSERT_OK(array.run_for(200ms));
  read.volume_id = 3;
  RequestLoop other{array, 1, read, 8};
  const std::vector<Duration> waits = other.measure_waits(1500ms);
  ASSERT_GE(waits.size(), 16);
  EXPECT_LT(waits.back() / 1ms, 1000);
}

}  // namespace
}  // namespace dyad::sim
