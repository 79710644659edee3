#include "controller/datapath/admission/admission_policy.h"

#include <gtest/gtest.h>

#include "common/base/limits.h"

namespace dyad {
namespace {

constexpr uint64_t frame_count = 2'000'000;
constexpr uint64_t floor_frame_count = 6000;
constexpr Duration step_duration = 100us;
constexpr Duration tick_interval = 10ms;
constexpr double band_bytes = 0.04 * frame_count * page_bytes;

constexpr AdmissionRequest small_write{.byte_count = page_bytes, .volume_record_count = 10'000};
constexpr AdmissionRequest large_write{.request_class = RequestClass::large_write,
                                       .byte_count = 512 * kib,
                                       .volume_record_count = 10'000};

AdmissionRequest make_journaled(AdmissionRequest request) {
  request.is_volume_journaling = true;
  return request;
}

AdmissionRequest make_overdue(AdmissionRequest request, Duration priority = 500ms) {
  request.priority = priority;
  return request;
}

class AdmissionPolicyTest : public testing::Test {
 protected:
  void set_free_fraction(double fraction) {
    free_frame_count_ = static_cast<uint64_t>(fraction * frame_count);
  }

  DelayCause get_cause(const AdmissionRequest& request) {
    policy_.begin_round(free_frame_count_, now_);
    return policy_.check_request(request).cause;
  }

  void advance_one_step() {
    now_ += step_duration;
    if (now_.time_since_epoch() % tick_interval == Duration()) {
      sample_.written_record_count += destage_bytes_per_second_ / page_bytes / (1s / tick_interval);
      policy_.tick(sample_, now_);
    }
  }

  // Offers `request` once in each step. Returns the bytes that start in the third second.
  double measure_rate(const AdmissionRequest& request) {
    uint64_t byte_count = 0;
    for (Duration elapsed{}; elapsed < 3s; elapsed += step_duration) {
      advance_one_step();
      if (get_cause(request) == DelayCause::none) {
        policy_.charge_request(request);
        byte_count += elapsed >= 2s ? request.byte_count : 0;
      }
    }
    return static_cast<double>(byte_count);
  }

  AdmissionTotals totals_;
  AdmissionPolicy policy_{totals_, frame_count, floor_frame_count};
  AdmissionSample sample_;
  uint64_t free_frame_count_ = frame_count;
  uint64_t destage_bytes_per_second_ = 600'000'000;
  TimePoint now_{1h};
};

TEST_F(AdmissionPolicyTest, DoesNotPaceAboveTheBand) {
  set_free_fraction(0.06);
  EXPECT_EQ(measure_rate(large_write), large_write.byte_count * (1s / step_duration));
}

TEST_F(AdmissionPolicyTest, PacesByRecordsWrittenHomeWithoutAnyRelease) {
  set_free_fraction(0.035);
  EXPECT_NEAR(measure_rate(large_write), 600e6 + band_bytes, 20e6);
  destage_bytes_per_second_ = 100'000'000;
  EXPECT_NEAR(measure_rate(large_write), 100e6 + band_bytes, 20e6);
}

TEST_F(AdmissionPolicyTest, KeepsTheLastFramesForSmallWrites) {
  set_free_fraction(0.014);
  EXPECT_EQ(get_cause(large_write), DelayCause::cache_full);
  AdmissionRequest flood_write = small_write;
  flood_write.request_class = RequestClass::flood_write;
  EXPECT_EQ(get_cause(flood_write), DelayCause::cache_full);
  EXPECT_EQ(measure_rate(small_write), page_bytes * (1s / step_duration));
}

TEST_F(AdmissionPolicyTest, SmallWritesDoNotStarveLargeOnes) {
  set_free_fraction(0.01);
  size_t large_count = 0;
  for (int index = 0; index < 10 * 8 * 128; ++index) {
    policy_.charge_request(small_write);
    if (get_cause(large_write) == DelayCause::none) {
      policy_.charge_request(large_write);
      ++large_count;
    }
  }
  EXPECT_EQ(large_count, 10);
}

TEST_F(AdmissionPolicyTest, OverdueBulkWritesPassTheFloorAndTheBudget) {
  AdmissionPolicy policy(totals_, 16384, 1025);
  policy.begin_round(200, now_);
  AdmissionRequest flood_write = small_write;
  flood_write.request_class = RequestClass::flood_write;
  for (const AdmissionRequest& write : {large_write, flood_write}) {
    EXPECT_EQ(policy.check_request(write).cause, DelayCause::cache_full);
    EXPECT_EQ(policy.check_request(make_overdue(write)).cause, DelayCause::none);
  }
}

TEST_F(AdmissionPolicyTest, OverdueLargeWritesRestoreAndKeepTheFloor) {
  constexpr uint64_t small_floor_frame_count = 1025;
  AdmissionPolicy policy(totals_, 16384, small_floor_frame_count);
  const AdmissionRequest write = make_overdue(large_write);
  uint64_t free_frame_count = 200;  // Small writes have taken the floor.
  size_t started_count = 0;
  for (int step = 0; step < 1000; ++step) {
    free_frame_count += 16;
    policy.begin_round(free_frame_count, now_);
    if (policy.check_request(write).cause == DelayCause::none) {
      policy.charge_request(write);
      free_frame_count -= write.byte_count / page_bytes;
      ++started_count;
    }
    ASSERT_GE(started_count, step / 12);
    ASSERT_TRUE(step < 500 || free_frame_count >= small_floor_frame_count) << "step=" << step;
  }
}

TEST_F(AdmissionPolicyTest, OverdueLargeWriteUsesTheRestOfTheJournalPool) {
  AdmissionRequest write = make_journaled(large_write);
  write.is_journal_space_low = true;
  EXPECT_EQ(get_cause(write), DelayCause::journal_space);
  EXPECT_EQ(get_cause(make_overdue(write)), DelayCause::none);
}

TEST_F(AdmissionPolicyTest, OverdueLargeWriteKeepsItsFrameClaimUntilItsRetryStarts) {
  set_free_fraction(0.001);
  ASSERT_EQ(get_cause(make_overdue(large_write)), DelayCause::cache_full);
  now_ += 100ms;
  set_free_fraction(0.01);
  EXPECT_EQ(get_cause(make_overdue(large_write)), DelayCause::cache_full);
  const AdmissionRequest retry = make_overdue(large_write, 600ms);
  ASSERT_EQ(get_cause(retry), DelayCause::none);
  policy_.charge_request(retry);
  EXPECT_EQ(get_cause(make_overdue(large_write)), DelayCause::none);
}

TEST_F(AdmissionPolicyTest, FrameClaimOfAnotherShardLeavesHalfOfDestageToSmallWrites) {
  AdmissionPolicy other_shard(totals_, frame_count, floor_frame_count);
  other_shard.begin_round(0, now_);
  ASSERT_EQ(other_shard.check_request(make_overdue(large_write)).cause, DelayCause::cache_full);
  EXPECT_TRUE(other_shard.tick({}, now_));
  destage_bytes_per_second_ = 20'000'000;
  EXPECT_NEAR(measure_rate(small_write), 10e6, 0.5e6);
  EXPECT_EQ(get_cause(large_write), DelayCause::cache_full);
  EXPECT_FALSE(other_shard.tick({}, now_));  // Its write has not been retried.
  policy_.tick(sample_, now_);
  EXPECT_EQ(get_cause(large_write), DelayCause::none);
}

TEST_F(AdmissionPolicyTest, StalledVolumeLeavesSpaceToCleanVolumesAndToItsDiscards) {
  set_free_fraction(0.2);
  EXPECT_EQ(get_cause({.byte_count = page_bytes, .is_volume_stalled = true}),
            DelayCause::stalled_volume);
  EXPECT_EQ(get_cause({.request_class = RequestClass::zero, .is_volume_stalled = true}),
            DelayCause::none);
  set_free_fraction(0.003);
  EXPECT_EQ(get_cause({.request_class = RequestClass::large_write, .byte_count = 4 * mib}),
            DelayCause::none);
}

TEST_F(AdmissionPolicyTest, ShardsShareTheRateInProportionToTheirDemand) {
  set_free_fraction(0.035);
  AdmissionPolicy other_shard(totals_, frame_count, floor_frame_count);
  EXPECT_TRUE(other_shard.tick({.queued_bulk_write_bytes = 3 * gib}, now_));
  sample_.queued_bulk_write_bytes = gib;
  EXPECT_NEAR(measure_rate(large_write), (600e6 + band_bytes) / 4, 10e6);
  EXPECT_FALSE(other_shard.tick({}, now_));
  EXPECT_NEAR(measure_rate(large_write), 600e6 + band_bytes, 20e6);
}

TEST_F(AdmissionPolicyTest, LeavesTwoThirdsOfTheDrivesToSingleCopyDataUpToAPriority) {
  AdmissionRequest write = make_journaled(large_write);
  sample_ = {.has_single_copy_data = true, .is_journaling = true};
  policy_.find_window(write)->record_latency(page_bytes, 500us);
  EXPECT_NEAR(measure_rate(write), 300e6, 10e6);
  write.priority = 100ms;
  EXPECT_NEAR(measure_rate(write), write.byte_count * (1s / 500us), 20e6);
}

TEST_F(AdmissionPolicyTest, LeavesTwoThirdsOfTheDrivesToTheDestageOfAScarceJournalPool) {
  const AdmissionRequest write = make_journaled(large_write);
  sample_ = {.is_journaling = true, .is_journal_space_urgent = true};
  policy_.find_window(write)->record_latency(page_bytes, 500us);
  EXPECT_NEAR(measure_rate(write), 300e6, 10e6);
}

TEST_F(AdmissionPolicyTest, TakeoverStartsWithTheSmallestDriveWindow) {
  const AdmissionRequest write = make_journaled(large_write);
  BulkWindow& window = *policy_.find_window(write);
  for (int index = 0; index < 100; ++index) {
    window.record_latency(write.byte_count, 100us);
  }
  window.begin_request(write.byte_count);
  EXPECT_EQ(get_cause(write), DelayCause::none);
  policy_.tick({.is_journaling = false}, now_);
  EXPECT_EQ(get_cause(write), DelayCause::window);
  EXPECT_EQ(get_cause(make_journaled(small_write)), DelayCause::none);
}

TEST_F(AdmissionPolicyTest, OverdueLargeWriteNeedsTheDriveWindowButNotItsRate) {
  const AdmissionRequest write = make_journaled(large_write);
  ASSERT_EQ(get_cause(write), DelayCause::none);
  policy_.charge_request(write);
  EXPECT_EQ(get_cause(write), DelayCause::window);
  EXPECT_EQ(get_cause(make_overdue(write)), DelayCause::none);
  policy_.find_window(write)->begin_request(write.byte_count);
  EXPECT_EQ(get_cause(make_overdue(write)), DelayCause::window);
}

TEST_F(AdmissionPolicyTest, BacklogOfSmallWritesDoesNotWaitForALargeWriteOnSlowDrives) {
  const AdmissionRequest large = make_journaled(large_write);
  policy_.find_window(large)->begin_request(large.byte_count);
  policy_.charge_request(large);
  AdmissionRequest backlog = make_journaled(small_write);
  backlog.request_class = RequestClass::flood_write;
  for (int index = 0; index < 256; ++index) {
    ASSERT_EQ(get_cause(backlog), DelayCause::none);
    policy_.find_window(backlog)->begin_request(page_bytes);
    policy_.charge_request(backlog);
  }
  EXPECT_EQ(get_cause(backlog), DelayCause::window);
}

TEST_F(AdmissionPolicyTest, MirrorWindowAppliesOnlyBesideSmallRequests) {
  policy_.record_small_request(now_);
  ASSERT_EQ(get_cause(large_write), DelayCause::none);
  policy_.find_window(large_write)->begin_request(large_write.byte_count);
  EXPECT_EQ(get_cause(large_write), DelayCause::window);
  now_ += 1s;
  EXPECT_EQ(get_cause(large_write), DelayCause::none);
}

TEST(BulkWindow, ConvergesOnTheTargetLatency) {
  constexpr int64_t bytes_per_microsecond = 500;
  BulkWindow window(2ms);
  for (int index = 0; index < 500; ++index) {
    window.record_latency(
        64 * kib, 1us * static_cast<int64_t>(window.get_size_bytes()) / bytes_per_microsecond);
  }
  EXPECT_NEAR(window.get_size_bytes(), 2000 * bytes_per_microsecond, 20'000);
}

TEST(BulkWindow, GrowsOnDrivesThatAreSlowerThanTheTargetEvenWhenIdle) {
  BulkWindow window(2ms);
  for (int index = 0; index < 1000; ++index) {
    window.record_latency(64 * kib, 10ms);
  }
  EXPECT_EQ(window.get_size_bytes(), BulkWindow::max_size_bytes);
}

TEST_F(AdmissionPolicyTest, VolumeLimitLetsSmallRequestsPassTheDebtOfALargeOne) {
  VolumeLimiter limiter(0, 20 * mib);
  AdmissionRequest large = large_write;
  AdmissionRequest small = small_write;
  large.limiter = small.limiter = &limiter;
  EXPECT_NEAR(measure_rate(large), 20 * mib, large.byte_count);
  policy_.charge_request(large);
  EXPECT_EQ(get_cause(large), DelayCause::volume_limit);
  EXPECT_EQ(get_cause(small), DelayCause::none);
  EXPECT_NEAR(measure_rate(small), 20 * mib, 2 * page_bytes);
}

TEST(RequestPriority, SmallRequestsGoFirstAndNoClassStarves) {
  using enum RequestClass;
  EXPECT_GT(compute_priority(small_read, 0ms), compute_priority(flood_write, 10ms));
  EXPECT_GT(compute_priority(flood_write, 10ms), compute_priority(large_read, 90ms));
  EXPECT_GT(compute_priority(large_read, 1201ms), compute_priority(flood_write, 1s));
  EXPECT_GT(compute_priority(flood_write, 1001ms), compute_priority(small_read, 1s));
}

}  // namespace
}  // namespace dyad
