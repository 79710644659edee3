#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

// A checkpoint takes about 35 ms here, so the rate depends on how many of the 16 frames it frees.
TEST(ShortLogDestage, FreesMostFramesOfAFullCacheInEachCheckpoint) {
  IdleScenario scenario({.enclosure = {.max_storage_delay = 7ms},
                         .volumes = {{.size_bytes = 320 * kib}},
                         .cache_bytes = 64 * kib,
                         .shard_count = 1,
                         .format_level = 3});
  SimulatedArray& array = scenario.array;
  ASSERT_OK(array.wait_until_settled());
  uint64_t submitted_count = 0;
  std::function<void(history::WriteId)> submit_write = [&](history::WriteId) {
    const uint64_t offset_bytes = submitted_count++ % 80 * page_bytes;
    array.get_hosts().front().submit_io({OperationType::write, 1, offset_bytes, sector_bytes},
                                        submit_write);
  };
  for (int depth = 0; depth < 16; ++depth) {
    submit_write(history::zero_contents);
  }

  ASSERT_OK(array.run_for(3s));

  EXPECT_GE(submitted_count, 1850U);  // Batches that alternate with checkpoints give about 1,730.
}

}  // namespace
}  // namespace dyad::sim
