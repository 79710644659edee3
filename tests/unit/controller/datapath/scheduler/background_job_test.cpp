#include "controller/datapath/scheduler/background_job.h"

#include <gtest/gtest.h>

namespace dyad {
namespace {

constexpr uint64_t step_cost = compute_drive_cost(12, 832 * kib);
static_assert(step_cost == mib);

class BackgroundJobTest : public testing::Test {
 protected:
  // Drives that can do a step each `step_interval`. Returns the count of steps.
  uint64_t run_job(Duration duration, Duration step_interval, bool are_hosts_waiting) {
    uint64_t step_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += step_interval) {
      if (job_.get_delay(now_) == Duration()) {
        job_.charge_step(step_cost);
        ++step_count;
      }
      drive_cost_ += step_cost;
      jobs_.tick(false, 0, step_interval, now_);
      other_shard_.tick(are_hosts_waiting, drive_cost_, step_interval, now_);
    }
    return step_count;
  }

  SchedulerTotals totals_;
  BackgroundJobs jobs_{totals_};
  BackgroundJobs other_shard_{totals_};
  BackgroundJob job_{jobs_};
  uint64_t drive_cost_ = 0;
  TimePoint now_{1h};
};

TEST_F(BackgroundJobTest, TakesOnlyTheRateOfItsDeadlineWhileHostsWait) {
  job_.set_goal(1000 * step_cost, now_ + 10s);
  EXPECT_NEAR(run_job(5s, 1ms, true), 500, 25);
  EXPECT_FALSE(other_shard_.has_late_job());
  EXPECT_NEAR(run_job(5s, 1ms, true), 500, 25);
}

TEST_F(BackgroundJobTest, TakesIdleDrivesAndOwesNothingForThem) {
  job_.set_goal(2000 * step_cost, now_ + 11s);
  EXPECT_EQ(run_job(1s, 1ms, false), 1000);
  EXPECT_NEAR(run_job(1s, 1ms, true), 100, 5);
}

TEST_F(BackgroundJobTest, TakesItsShareOfTheDrivesWhileHostsWait) {
  job_.set_share(0.25);
  EXPECT_EQ(run_job(1s, 1ms, false), 1000);
  EXPECT_NEAR(run_job(2s, 1ms, true), 500, 25);
}

TEST_F(BackgroundJobTest, YieldsToALateJobUnlessItIsAwaited) {
  BackgroundJob late_job(other_shard_);
  late_job.set_goal(step_cost, now_);
  job_.set_share(0.25);
  run_job(1s, 1ms, false);
  EXPECT_NEAR(run_job(2s, 1ms, false), 500, 25);
  job_.set_awaited(true);
  EXPECT_EQ(run_job(1s, 1ms, true), 1000);
}

TEST_F(BackgroundJobTest, IsLateOnEveryShardUntilItGetsItsRate) {
  job_.set_goal(1000 * step_cost, now_ + 10s);
  for (int index = 0; index < 50; ++index) {
    run_job(20ms, 20ms, true);
    EXPECT_TRUE(index < 20 || other_shard_.has_late_job());
  }
  run_job(1s, 1ms, true);
  EXPECT_FALSE(other_shard_.has_late_job());
}

}  // namespace
}  // namespace dyad
