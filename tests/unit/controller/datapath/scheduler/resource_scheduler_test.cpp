#include "controller/datapath/scheduler/resource_scheduler.h"

#include <gtest/gtest.h>

#include "common/base/limits.h"

namespace dyad {
namespace {

using enum RequestClass;

constexpr uint64_t cache_frame_count = 16384;
constexpr uint64_t floor_frame_count = 1025;
constexpr Demand small_demand{.byte_count = page_bytes, .volume_record_count = 10'000};
constexpr Demand large_demand{
    .request_class = large_write, .byte_count = 512 * kib, .volume_record_count = 10'000};

Demand make_overdue(Demand demand, Duration priority = 500ms) {
  demand.rank = {.is_overdue = true, .priority = priority};
  return demand;
}

class ResourceSchedulerTest : public testing::Test {
 protected:
  WaitReason get_reason(Demand demand) {
    scheduler_.begin_round(free_frame_count_, now_);
    return scheduler_.check_request(demand).reason;
  }

  Rank get_rank(RequestClass request_class, Duration age, HostId host_id = 1) {
    return scheduler_.compute_rank(request_class, host_id, age, {}, now_);
  }

  SchedulerTotals totals_;
  ResourceScheduler scheduler_{totals_, cache_frame_count, floor_frame_count};
  uint64_t free_frame_count_ = cache_frame_count;
  TimePoint now_{1h};
};

TEST_F(ResourceSchedulerTest, SmallRequestsGoFirstAndNoClassStarves) {
  EXPECT_GT(get_rank(small_read, 0ms), get_rank(excess_write, 80ms));
  EXPECT_GT(get_rank(excess_write, 0ms), get_rank(large_read, 100ms));
  EXPECT_GT(get_rank(excess_write, 1100ms), get_rank(small_read, 1s));
  EXPECT_GT(get_rank(large_read, 400ms), get_rank(small_read, 10s));
}

TEST_F(ResourceSchedulerTest, OnlyAHostAboveItsShareHasExcessWrites) {
  for (int index = 0; index < 10'000; ++index) {
    ASSERT_EQ(scheduler_.classify_request(small_write, 1 + index % 20, 8 * kib, now_), small_write);
  }
  RequestClass flood_class = small_write;
  for (int index = 0; index < 64; ++index) {
    flood_class = scheduler_.classify_request(small_write, 1, page_bytes, now_);
  }
  EXPECT_EQ(flood_class, excess_write);
  EXPECT_EQ(scheduler_.classify_request(small_write, 2, page_bytes, now_), small_write);
  for (int index = 0; index < 2000; ++index) {
    now_ += 2ms;  // The others have become idle.
    flood_class = scheduler_.classify_request(small_write, 1, page_bytes, now_);
  }
  EXPECT_EQ(flood_class, small_write);
}

TEST_F(ResourceSchedulerTest, LargeRequestOfTheHostWithLessServiceGoesFirst) {
  scheduler_.classify_request(large_write, 2, mib, now_);
  for (int index = 0; index < 16; ++index) {
    scheduler_.classify_request(large_write, 1, mib, now_);
  }
  EXPECT_GT(get_rank(large_write, 0ms, 2), get_rank(large_write, 80ms, 1));
}

TEST_F(ResourceSchedulerTest, OverdueLargeWritesPassTheFloorAndTheRateOneAtATime) {
  free_frame_count_ = 200;
  EXPECT_EQ(get_reason(large_demand), WaitReason::cache_space);
  ASSERT_EQ(get_reason(make_overdue(large_demand)), WaitReason::none);
  scheduler_.charge_request(make_overdue(large_demand));
  free_frame_count_ = 400;
  EXPECT_EQ(get_reason(make_overdue(large_demand)), WaitReason::cache_space);
  now_ += 100ms;
  EXPECT_EQ(get_reason(make_overdue(large_demand)), WaitReason::none);
}

TEST_F(ResourceSchedulerTest, OverdueLargeWritesRestoreAndKeepTheFloor) {
  Demand write = make_overdue(large_demand);
  free_frame_count_ = 200;  // Small writes have taken the floor.
  size_t started_count = 0;
  for (size_t step = 0; step < 1000; ++step) {
    now_ += 20ms;
    write.rank.priority += 20ms;
    free_frame_count_ += 16;
    if (get_reason(write) == WaitReason::none) {
      scheduler_.charge_request(write);
      free_frame_count_ -= write.byte_count / page_bytes;
      ++started_count;
    }
    ASSERT_GE(started_count, step / 12);
    ASSERT_TRUE(step < 500 || free_frame_count_ >= floor_frame_count) << "step=" << step;
  }
}

TEST_F(ResourceSchedulerTest, OverdueLargeWriteUsesTheRestOfTheJournal) {
  Demand write = large_demand;
  write.is_volume_journaling = write.is_journal_space_low = true;
  EXPECT_EQ(get_reason(write), WaitReason::journal_space);
  EXPECT_EQ(get_reason(make_overdue(write)), WaitReason::none);
}

TEST_F(ResourceSchedulerTest, OverdueLargeWriteKeepsItsClaimUntilItsRetryStarts) {
  free_frame_count_ = 16;
  ASSERT_EQ(get_reason(make_overdue(large_demand)), WaitReason::cache_space);
  now_ += 100ms;
  free_frame_count_ = 2000;
  EXPECT_EQ(get_reason(make_overdue(large_demand)), WaitReason::cache_space);
  const Demand retry = make_overdue(large_demand, 600ms);
  ASSERT_EQ(get_reason(retry), WaitReason::none);
  scheduler_.charge_request(retry);
  EXPECT_EQ(get_reason(large_demand), WaitReason::none);
}

TEST_F(ResourceSchedulerTest, ClaimOfAnotherShardLeavesHalfOfDestageToSmallWrites) {
  ResourceScheduler other_shard(totals_, cache_frame_count, floor_frame_count);
  other_shard.begin_round(0, now_);
  Demand overdue = make_overdue(large_demand);
  ASSERT_TRUE(other_shard.check_request(overdue).lacks_frames);
  EXPECT_TRUE(other_shard.tick({}, now_));
  Demand excess_demand = small_demand;
  excess_demand.request_class = excess_write;
  SchedulerSample sample;
  uint64_t started_count = 0;
  for (int step = 0; step < 30'000; ++step, now_ += 100us) {
    if (step % 100 == 0) {
      sample.written_record_count += 50;
      scheduler_.tick(sample, now_);
    }
    for (const Demand& demand : {small_demand, excess_demand}) {
      if (get_reason(demand) == WaitReason::none) {
        scheduler_.charge_request(demand);
        started_count += step >= 20'000 ? 1 : 0;
      }
    }
  }
  EXPECT_NEAR(started_count, 2500, 125);
  EXPECT_EQ(get_reason(large_demand), WaitReason::cache_space);
  other_shard.tick({}, now_);  // Its write has not been retried.
  EXPECT_FALSE(other_shard.tick({}, now_));
  scheduler_.tick(sample, now_);
  EXPECT_EQ(get_reason(large_demand), WaitReason::none);
}

TEST_F(ResourceSchedulerTest, StalledVolumeLeavesSpaceToCleanVolumesAndToItsDiscards) {
  free_frame_count_ = cache_frame_count / 5;
  EXPECT_EQ(get_reason({.byte_count = page_bytes, .is_volume_stalled = true}),
            WaitReason::stalled_volume);
  EXPECT_EQ(get_reason({.request_class = zero, .is_volume_stalled = true}), WaitReason::none);
  free_frame_count_ = floor_frame_count;
  EXPECT_EQ(get_reason({.request_class = large_write, .byte_count = 4 * mib}), WaitReason::none);
}

TEST_F(ResourceSchedulerTest, TakeoverStartsWithTheSmallestDriveWindow) {
  Demand write = large_demand;
  write.is_volume_journaling = true;
  LatencyWindow& window = *scheduler_.find_window(write);
  for (int index = 0; index < 100; ++index) {
    window.begin_request(write.byte_count);
    window.complete_request(write.byte_count, 100us);
  }
  window.begin_request(write.byte_count);
  EXPECT_EQ(get_reason(write), WaitReason::none);
  scheduler_.tick({.is_journaling = false}, now_);
  EXPECT_EQ(get_reason(write), WaitReason::drives);
  EXPECT_EQ(get_reason(make_overdue(write)), WaitReason::drives);
  Demand small = small_demand;
  small.is_volume_journaling = true;
  EXPECT_EQ(get_reason(small), WaitReason::none);
}

TEST_F(ResourceSchedulerTest, MirrorWindowOfLargeWritesAppliesOnlyBesideSmallRequests) {
  scheduler_.classify_request(small_read, 1, page_bytes, now_);
  ASSERT_EQ(get_reason(large_demand), WaitReason::none);
  scheduler_.find_window(large_demand)->begin_request(large_demand.byte_count);
  EXPECT_EQ(get_reason(large_demand), WaitReason::mirror_link);
  now_ += 1s;
  EXPECT_EQ(get_reason(large_demand), WaitReason::none);
}

TEST_F(ResourceSchedulerTest, HostWithinItsSharePassesAWindowThatAFloodHasFilled) {
  LatencyWindow window(ResourceScheduler::get_small_write_settings(false));
  window.begin_request(window.get_size_bytes());
  Demand write = small_demand;
  write.small_write_window = &window;
  EXPECT_EQ(get_reason(write), WaitReason::none);
  write.request_class = excess_write;
  write.rank = get_rank(excess_write, 0ms);
  EXPECT_EQ(get_reason(write), WaitReason::mirror_link);
  write.rank = get_rank(excess_write, 200ms);
  EXPECT_EQ(get_reason(write), WaitReason::none);
}

}  // namespace
}  // namespace dyad
