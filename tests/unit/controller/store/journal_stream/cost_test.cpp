// Counts the drive commands and bytes of one stream at full size, in simulated time.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>

#include "test_partition.h"

namespace dyad {
namespace {

struct StreamCost {
  double bytes_per_record = 0;
  double commands_per_record = 0;
  double mean_latency_ms = 0;
};

constexpr TestSettings full_settings{.geometry = full_geometry,
                                     .volume_count = 8,
                                     .cache_frame_count = 4096,
                                     .max_section_bytes = 48 * kib};

// Writes pages to random volumes, with exponential gaps.
StreamCost measure_open_loop(const TestSettings& settings, double records_per_second) {
  constexpr int record_count = 3000;
  TestPartition partition(1, settings);
  sim::Random& random = partition.fixture.get_random();
  partition.take_over();
  EXPECT_TRUE(partition.wait_until_serving());
  partition.run_for(10ms);
  Duration total_latency{};
  partition.on_acknowledged = [&](VolumeId, Lsn) {
    total_latency += partition.fixture.simulation.get_time();
  };
  for (int index = 0; index < record_count; ++index) {
    EXPECT_TRUE(
        partition.write_record(random.draw_between(1, settings.volume_count), RecordMix::pages));
    total_latency -= partition.fixture.simulation.get_time();
    const double gap_seconds = -std::log(random.draw_between(1, 65536) / 65536.0);
    partition.run_for(Duration(std::llround(1e9 * gap_seconds / records_per_second)));
  }
  EXPECT_TRUE(partition.wait_until_acknowledged());
  const DriveTraffic& traffic = partition.get_drives().get_traffic(DriveCause::journal);
  return {static_cast<double>(traffic.write_bytes) / record_count,
          static_cast<double>(traffic.write_count) / record_count,
          to_milliseconds(total_latency) / record_count};
}

TEST(JournalCost, TwelveStreamsCarryTheReferenceLoadInAbout500MegabytesPerSecond) {
  const StreamCost cost = measure_open_loop(full_settings, 90'000.0 / 12);
  EXPECT_LT(cost.bytes_per_record * 90'000, 560e6);
  EXPECT_LT(cost.commands_per_record * 90'000, 30'000);
}

TEST(JournalCost, FourWritesInFlightRarelyWaitForTheGatherTimeout) {
  constexpr int group_count = 200;
  TestPartition partition(1, full_settings);
  partition.take_over();
  ASSERT_TRUE(partition.wait_until_serving());
  partition.run_for(10ms);
  const Duration start_time = partition.fixture.simulation.get_time();
  for (int group = 0; group < group_count; ++group) {
    for (VolumeId volume_id = 1; volume_id <= 4; ++volume_id) {
      ASSERT_TRUE(partition.write_record(volume_id, RecordMix::pages));
      partition.run_for(10us);
    }
    ASSERT_TRUE(partition.wait_until_acknowledged());
  }
  EXPECT_LT((partition.fixture.simulation.get_time() - start_time) / group_count,
            full_settings.options.gather_idle_timeout);
}

TEST(JournalCost, ReplayReadsSummariesAndAShortTail) {
  TestSettings settings = full_settings;
  settings.cache_frame_count = 16384;
  TestPartition partition(1, settings);
  partition.take_over();
  ASSERT_TRUE(partition.wait_until_serving());
  constexpr int record_count = 16000;
  for (int index = 1; index <= record_count; ++index) {
    ASSERT_TRUE(partition.write_record(1 + index % settings.volume_count, RecordMix::pages));
    ASSERT_TRUE(index % 32 != 0 || partition.wait_until_acknowledged());
  }
  partition.run_for(50ms);
  partition.take_over();
  ASSERT_TRUE(partition.wait_until_serving());
  const DriveTraffic& traffic = partition.get_drives().get_traffic(DriveCause::replay);
  EXPECT_LT(traffic.read_bytes, 2 * settings.options.summary_interval_bytes);
  EXPECT_LT(traffic.read_count, 200);
  EXPECT_EQ(partition.get_volume(1).log->get_last_lsn(), record_count / settings.volume_count);
}

}  // namespace
}  // namespace dyad
