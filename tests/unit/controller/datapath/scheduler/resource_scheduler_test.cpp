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

Demand make_old(Demand demand, Duration age = 500ms) {
  demand.age = demand.priority = age;
  return demand;
}

class ResourceSchedulerTest : public testing::Test {
 protected:
  WaitReason get_reason(const Demand& demand) {
    scheduler_.begin_round(free_frame_count_, now_);
    return scheduler_.check_request(demand).reason;
  }

  Duration get_priority(RequestClass request_class, Duration age, HostId host_id = 1) {
    return scheduler_.compute_priority(request_class, host_id, mib, age, {});
  }

  RequestClass classify_write(HostId host_id, uint64_t byte_count, size_t queued_write_count = 8) {
    return scheduler_.classify_request(small_write, host_id, byte_count, queued_write_count, now_);
  }

  SchedulerTotals totals_;
  ResourceScheduler scheduler_{totals_, cache_frame_count, floor_frame_count};
  uint64_t free_frame_count_ = cache_frame_count;
  TimePoint now_{1h};
};

TEST_F(ResourceSchedulerTest, SmallRequestsGoFirstAndNoClassStarves) {
  EXPECT_GT(get_priority(small_read, 0ms), get_priority(excess_write, 80ms));
  EXPECT_GT(get_priority(excess_write, 0ms), get_priority(large_read, 90ms));
  EXPECT_GT(get_priority(excess_write, 1100ms), get_priority(small_read, 1s));
  EXPECT_GT(get_priority(large_read, 400ms), get_priority(small_read, 100ms));
}

TEST_F(ResourceSchedulerTest, SmallerOfTwoLargeRequestsGoesFirst) {
  EXPECT_GT(scheduler_.compute_priority(large_write, 1, 64 * kib, 0ms, {}),
            get_priority(large_write, 150ms));
}

TEST_F(ResourceSchedulerTest, OnlyAHostAboveItsShareHasExcessWrites) {
  for (int index = 0; index < 10'000; ++index) {
    ASSERT_EQ(classify_write(1 + index % 20, 8 * kib), small_write);
  }
  RequestClass flood_class = small_write;
  for (int index = 0; index < 64; ++index) {
    flood_class = classify_write(1, page_bytes);
  }
  EXPECT_EQ(flood_class, excess_write);
  EXPECT_EQ(classify_write(2, page_bytes), small_write);
}

TEST_F(ResourceSchedulerTest, UnevenHostsHaveNoExcessWritesWithoutContention) {
  for (int index = 0; index < 10'000; ++index) {
    ASSERT_EQ(classify_write(index % 10 == 0 ? 2 : 1, 8 * kib, 0), small_write);
  }
  scheduler_.begin_round(cache_frame_count * 2 / 100, now_);
  EXPECT_EQ(classify_write(1, 8 * kib, 0), excess_write);
}

TEST_F(ResourceSchedulerTest, LargeRequestOfTheHostWithLessServiceGoesFirst) {
  scheduler_.classify_request(large_write, 2, mib, 0, now_);
  for (int index = 0; index < 16; ++index) {
    scheduler_.classify_request(large_write, 1, mib, 0, now_);
  }
  EXPECT_GT(get_priority(large_write, 0ms, 2), get_priority(large_write, 80ms, 1));
}

TEST_F(ResourceSchedulerTest, LargeWriteBelowTheFloorGetsItsFramesAndThenWaitsForItsShare) {
  free_frame_count_ = 100;
  ASSERT_EQ(get_reason(make_old(large_demand)), WaitReason::cache_space);
  EXPECT_EQ(get_reason(small_demand), WaitReason::cache_space);
  now_ += 100ms;
  free_frame_count_ = 2000;
  EXPECT_EQ(get_reason(make_old(large_demand)), WaitReason::cache_space);  // It is a later one.
  free_frame_count_ = 400;
  const Demand retry = make_old(large_demand, 600ms);
  ASSERT_EQ(get_reason(retry), WaitReason::none);
  scheduler_.charge_request(retry);
  EXPECT_EQ(get_reason(make_old(large_demand)), WaitReason::cache_space);
  EXPECT_EQ(get_reason(small_demand), WaitReason::none);
}

TEST_F(ResourceSchedulerTest, OlderWriteOfADeepQueueDoesNotTakeTheClaimOfAHigherPriority) {
  Demand backlogged = make_old(large_demand, 2s);
  backlogged.priority = 200ms;
  backlogged.volume_id = 2;
  const Demand other = make_old(large_demand);
  free_frame_count_ = 100;
  ASSERT_EQ(get_reason(other), WaitReason::cache_space);
  ASSERT_EQ(get_reason(backlogged), WaitReason::cache_space);

  free_frame_count_ = 400;

  EXPECT_EQ(get_reason(backlogged), WaitReason::cache_space);
  EXPECT_EQ(get_reason(other), WaitReason::none);
}

TEST_F(ResourceSchedulerTest, ClaimOfAWriteThatIsNotRetriedExpires) {
  free_frame_count_ = 100;
  ASSERT_EQ(get_reason(make_old(large_demand)), WaitReason::cache_space);
  now_ += 200ms;
  EXPECT_EQ(get_reason(small_demand), WaitReason::none);
}

TEST_F(ResourceSchedulerTest, LargeWritesLeaveTheHeadroomOfTheDrivesToSmallOnes) {
  Demand write = large_demand;
  Demand small = small_demand;
  write.drive_headroom = small.drive_headroom = 0;
  EXPECT_EQ(get_reason(make_old(write)), WaitReason::none);
  EXPECT_EQ(get_reason(write), WaitReason::journal_space);
  EXPECT_EQ(get_reason(small), WaitReason::none);
}

TEST_F(ResourceSchedulerTest, SlowSmallReadDefersLargeRequestsUnlessItHangs) {
  Demand read = large_demand;
  read.request_class = large_read;
  scheduler_.begin_read_probe(now_)->begin_request(page_bytes);
  EXPECT_EQ(scheduler_.begin_read_probe(now_), nullptr);
  scheduler_.tick({}, now_ += 5ms);
  EXPECT_EQ(get_reason(read), WaitReason::none);
  scheduler_.tick({}, now_ += 10ms);
  EXPECT_EQ(get_reason(read), WaitReason::small_requests);
  EXPECT_EQ(get_reason(make_old(read)), WaitReason::none);
  scheduler_.tick({}, now_ += 1s);
  EXPECT_EQ(get_reason(read), WaitReason::none);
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
    window.complete_request(write.byte_count, window.begin_request(write.byte_count), 100us);
  }
  window.begin_request(write.byte_count);
  EXPECT_EQ(get_reason(write), WaitReason::none);
  scheduler_.tick({.is_journaling = false}, now_);
  EXPECT_EQ(get_reason(write), WaitReason::drives);
  EXPECT_EQ(get_reason(make_old(write)), WaitReason::drives);
  Demand small = small_demand;
  small.is_volume_journaling = true;
  EXPECT_EQ(get_reason(small), WaitReason::none);
}

TEST_F(ResourceSchedulerTest, MirrorWindowOfLargeWritesAppliesOnlyBesideSmallRequests) {
  scheduler_.classify_request(small_read, 1, page_bytes, 0, now_);
  ASSERT_EQ(get_reason(large_demand), WaitReason::none);
  scheduler_.find_window(large_demand)->begin_request(large_demand.byte_count);
  EXPECT_EQ(get_reason(large_demand), WaitReason::mirror_link);
  now_ += 1s;
  EXPECT_EQ(get_reason(large_demand), WaitReason::none);
}

TEST_F(ResourceSchedulerTest, HostWithinItsSharePassesAWindowThatAFloodHasFilled) {
  classify_write(1, page_bytes);
  Demand flood = small_demand;
  flood.request_class = excess_write;
  LatencyWindow& window = *scheduler_.find_window(flood);
  window.begin_request(window.get_size_bytes() / 2);
  EXPECT_EQ(get_reason(flood), WaitReason::mirror_link);
  EXPECT_EQ(get_reason(small_demand), WaitReason::none);
  EXPECT_EQ(get_reason(make_old(flood)), WaitReason::none);
  flood.has_volume_writes_in_flight = false;
  EXPECT_EQ(get_reason(flood), WaitReason::none);
}

}  // namespace
}  // namespace dyad
