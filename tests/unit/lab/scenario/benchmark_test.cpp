#include "lab/scenario/benchmark.h"

#include <gmock/gmock.h>

#include "common/config/store_edits.h"
#include "lab/scenario/scenario.h"
#include "support/status_assertions.h"

namespace dyad::scenario {
namespace {

using ::testing::HasSubstr;

Scenario build_scenario(BenchmarkOptions options) {
  options.max_format_level = 4;
  options.core_count = 6;
  return parse_scenario(generate_benchmark_scenario(options).value(), "benchmark").value();
}

TEST(Benchmark, FailsDrivesBeforeEachEventOnlyAtLevel4) {
  BenchmarkOptions options{.cycle_count = 1, .events = "crash", .failed_drive_count = 2};
  options.max_format_level = 3;
  EXPECT_FALSE(generate_benchmark_scenario(options).ok());
  options.max_format_level = 4;
  const std::string text = generate_benchmark_scenario(options).value();
  EXPECT_TRUE(parse_scenario(text, "benchmark").ok());
  EXPECT_LT(text.find("dyad drive fail 16"), text.find("kill a"));
  EXPECT_THAT(text.substr(text.find("restart a")), HasSubstr("dyad drive replace 16"));
}

TEST(Benchmark, RestsBeforeItFillsTheCache) {
  const std::string text = describe_scenario(
      build_scenario({.cycle_count = 1, .events = "crash", .rest_duration = 15s}));
  ASSERT_THAT(text, HasSubstr("fill-cache"));
  EXPECT_LT(text.find("run 15000ms"), text.find("fill-cache"));
}

TEST(Benchmark, LargeProfileHasThinVolumesAndAWarmup) {
  const Scenario scenario = build_scenario({.scale = 1, .profile = Profile::large});
  EXPECT_EQ(scenario.array.volume_count, 96);
  EXPECT_EQ(scenario.array.volume_bytes, tib);
  EXPECT_EQ(scenario.array.map_cache_bytes, 64 * mib);
  EXPECT_FALSE(scenario.load.has_prefill);
  EXPECT_GT(scenario.renewal_free_bytes, 2 * scenario.array.cache_bytes);
  EXPECT_EQ(std::get<scenario::Run>(scenario.steps.front().action).duration, 60s);
}

TEST(Benchmark, AgedProfileFills90PercentOfTheUsableCapacity) {
  for (const auto drive_bytes : {std::optional<uint64_t>(), std::optional(4 * gib)}) {
    const Scenario scenario =
        build_scenario({.scale = 1, .profile = Profile::aged, .drive_bytes = drive_bytes});
    wire::ArrayConfig config;
    config.set_cache_bytes(scenario.array.cache_bytes);
    config.set_shard_count(scenario.array.core_count);
    ASSERT_OK(create_store(config, {.drive_bytes = scenario.array.drive_bytes}));
    const uint64_t total_bytes = scenario.array.volume_count * scenario.array.volume_bytes;
    EXPECT_GE(total_bytes, 24 * gib);
    EXPECT_EQ(total_bytes < 25 * gib, !drive_bytes);
    EXPECT_NEAR(
        static_cast<double>(total_bytes) / static_cast<double>(compute_usable_bytes(config)), 0.9,
        0.001);
    EXPECT_EQ(scenario.array.map_cache_bytes, total_bytes / page_bytes * 2);
    EXPECT_EQ(scenario.load.overwrite_pass_count, 2);
  }
}

TEST(Benchmark, RateScalesTheDriveCapButNotTheData) {
  const Scenario reference = build_scenario({.scale = 1});
  const Scenario doubled = build_scenario({.scale = 1, .operations_per_second = 300'000});
  EXPECT_EQ(reference.array.drive_write_rate, 1'200'000'000);
  EXPECT_EQ(doubled.array.drive_write_rate, 2'400'000'000);
  EXPECT_THAT(reference.load.job_text, HasSubstr("rate_iops=150,225\n"));
  EXPECT_THAT(doubled.load.job_text, HasSubstr("rate_iops=300,450\n"));
  EXPECT_EQ(doubled.array.volume_bytes, 256 * mib);
  EXPECT_EQ(doubled.array.cache_bytes, reference.array.cache_bytes);
  EXPECT_THAT(get_message(generate_benchmark_scenario({.operations_per_second = 10}).status()),
              HasSubstr("rate=10 is below 5 op/s for each of the 20 streams"));
}

TEST(Benchmark, DrivesOutsideMemoryHaveNoCap) {
  EXPECT_EQ(build_scenario({.data_directory = "/proc/absent"}).array.drive_write_rate, 0);
}

TEST(Benchmark, SoloDurationPrecedesAColdRestart) {
  EXPECT_THAT(describe_scenario(build_scenario({.events = "cold-restart", .solo_duration = 40s})),
              ::testing::ContainsRegex("kill b.*wait solo\\s+run 40000ms\\s+kill a\\s+restart a"));
}

}  // namespace
}  // namespace dyad::scenario
