#include <gtest/gtest.h>

#include <cstdlib>

#include "controller/store/map_format/map_state.h"
#include "support/map/map_scenario.h"

namespace dyad {
namespace {

// Set DYAD_MAP_SEED_COUNT for a longer run.
MapScenarioResult run_seeds(bool loses_pages) {
  const char* count_text = std::getenv("DYAD_MAP_SEED_COUNT");
  const uint64_t seed_count = count_text != nullptr ? std::stoull(count_text) : 60;
  MapScenarioResult total;
  for (uint64_t seed = 1; seed <= seed_count && !testing::Test::HasFailure(); ++seed) {
    const MapScenarioResult result = run_map_scenario({.seed = seed, .loses_pages = loses_pages});
    EXPECT_EQ(result.failure, "") << "seed=" << seed;
    total.crash_count += result.crash_count;
    total.max_run_count = std::max(total.max_run_count, result.max_run_count);
    total.max_height = std::max(total.max_height, result.max_height);
    total.continuation_count += result.continuation_count;
    total.inserted_move_count += result.inserted_move_count;
    total.refused_move_count += result.refused_move_count;
    total.lost_block_count += result.lost_block_count;
  }
  return total;
}

TEST(BlockMapModel, AgreesThroughMergesMovesAndCrashes) {
  const MapScenarioResult total = run_seeds(false);

  EXPECT_GT(total.crash_count, 0);
  EXPECT_GE(total.max_run_count, max_run_count - 1);
  EXPECT_GE(total.max_height, 4);
  EXPECT_GT(total.continuation_count, 0);
  EXPECT_GT(total.inserted_move_count, 0);
  EXPECT_GT(total.refused_move_count, 0);
}

TEST(BlockMapModel, LosesOnlyWhatLostPagesMayCover) {
  EXPECT_GT(run_seeds(true).lost_block_count, 0);
}

TEST(BlockMapModel, AgreesAfterACrashAtEveryWrite) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    MapScenarioOptions options{.seed = seed, .operation_count = 40};
    for (uint32_t crash_count = 1; crash_count > 0;) {
      ++options.crash_write_count;
      const MapScenarioResult result = run_map_scenario(options);
      ASSERT_EQ(result.failure, "") << "seed=" << seed << " write=" << options.crash_write_count;
      crash_count = result.crash_count;
    }
    EXPECT_GT(options.crash_write_count, 10);
  }
}

}  // namespace
}  // namespace dyad
