// Reads that saturate the drive connection delay no other volume beyond the pause limit.
#include "sim/scenarios/load_scenario.h"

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

TEST(ReadStarvation, VolumesOfOnePartitionShareTheDriveQueue) {
  Random random(1);
  ArrayOptions options = draw_load_options(store_format_level, 1, random);
  options.shard_count = 1;
  options.enclosure.write_bytes_per_second = 0;
  options.volumes.assign(load_volume_ids.size(), {.size_bytes = 4 * mib});
  LoadScenario scenario(options);
  SimulatedArray& array = scenario.array;
  RandomLoad fill(array, 0, {.volume_ids = {3, 5, 7}, .length_bytes = 256 * kib, .max_depth = 4});
  ASSERT_OK(array.run_for(200ms));
  fill.stop();
  scenario.b.kill();
  ASSERT_OK(array.poll_until([&] { return get_dirty_bytes(scenario.a) == 0; }, 3s));

  array.impair_link(Link::enclosure_a, {}, {.bytes_per_second = 64 * mib});
  for (size_t host_index = 1; host_index < array.get_hosts().size(); ++host_index) {
    scenario.bulk_loads.emplace_back(
        array, host_index, LoadSpec{.volume_ids = {3}, .read_percent = 100, .max_depth = 256});
  }
  ASSERT_OK(array.run_for(300ms));
  const RandomLoad other(array, 0, {.volume_ids = {5, 7}, .read_percent = 100, .max_depth = 4});
  ASSERT_OK(array.run_for(700ms));
  EXPECT_LT(other.find_longest_wait({}) / 1ms, 100);
}

}  // namespace
}  // namespace dyad::sim
