// The preallocation of a new journal pool shares the drives' bandwidth with destage.
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

// Returns how long the array needs to write 64 KiB to each volume.
StatusOr<Duration> measure_write_burst(SimulatedArray& array) {
  constexpr uint32_t write_bytes = 16 * kib;
  HostNode& host = array.get_hosts().front();
  const Duration start_time = array.get_simulation().get_time();
  for (uint64_t offset = 0; offset < 64 * kib; offset += write_bytes) {
    for (VolumeId volume_id = 1; volume_id <= array.get_options().volumes.size(); ++volume_id) {
      host.submit_io({.type = OperationType::write,
                      .volume_id = volume_id,
                      .offset_bytes = offset,
                      .length_bytes = write_bytes},
                     [](history::WriteId) {});
    }
  }
  RETURN_IF_ERROR(array.wait_until([&] { return host.is_idle(); }));
  return array.get_simulation().get_time() - start_time;
}

TEST(PoolPreallocation, PausesWhileWritesWaitForCacheSpace) {
  const ArrayOptions options{.enclosure = {.write_bytes_per_second = 2 * mib},
                             .volumes = std::vector<VolumeOptions>(6),
                             .cache_bytes = 64 * kib,
                             .shard_count = 3,
                             .format_level = 3};
  Duration preallocated_duration{};
  {
    SimulatedArray array(options);
    ASSERT_OK(array.run_for(10s));
    ASSERT_OK_AND_ASSIGN(preallocated_duration, measure_write_burst(array));
  }
  SimulatedArray array(options);
  ASSERT_OK_AND_ASSIGN(const Duration duration, measure_write_burst(array));
  EXPECT_LT(duration / 1ms, 2 * preallocated_duration / 1ms);
}

// Only one of the six shards of both controllers has writes that wait.
TEST(PoolPreallocation, PausesWhileWritesOfAnotherShardWait) {
  const auto measure_burst_after = [](Duration idle_duration) -> StatusOr<Duration> {
    SimulatedArray array({.enclosure = {.write_bytes_per_second = 2 * mib},
                          .volumes = std::vector<VolumeOptions>(3),
                          .cache_bytes = 64 * kib,
                          .shard_count = 3,
                          .format_level = 3});
    RETURN_IF_ERROR(array.run_for(idle_duration));
    HostNode& host = array.get_hosts().front();
    const Duration start_time = array.get_simulation().get_time();
    for (int index = 0; index < 48; ++index) {
      host.submit_io({.type = OperationType::write, .length_bytes = 16 * kib},
                     [](history::WriteId) {});
    }
    RETURN_IF_ERROR(array.wait_until([&] { return host.is_idle(); }));
    return array.get_simulation().get_time() - start_time;
  };
  ASSERT_OK_AND_ASSIGN(const Duration preallocated_duration, measure_burst_after(10s));
  ASSERT_OK_AND_ASSIGN(const Duration duration, measure_burst_after(0s));
  EXPECT_LT(duration / 1ms, preallocated_duration * 3 / 2 / 1ms);
}

}  // namespace
}  // namespace dyad::sim
