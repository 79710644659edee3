#include "controller/store/runtime/paced_job.h"

#include <gtest/gtest.h>

#include "support/store/store_fixture.h"

namespace dyad {
namespace {

constexpr uint64_t step_count = 100;

Task<> run_steps(StoreContext& context, PacedJob& job, uint64_t count) {
  for (uint64_t index = 0; index < count; ++index) {
    const PacedStep step = co_await job.begin_step(mib);
    co_await context.condition.sleep_for(10ms);
  }
}

// Returns how long four tasks need for the steps of one job, in seconds.
double measure_job(bool are_hosts_waiting, Duration timeout) {
  StoreFixture fixture(1);
  TestHolder holder(fixture, {.geometry = tiny_geometry});
  const TimePoint start_time = fixture.get_reactor().get_time();
  fixture.jobs.tick(are_hosts_waiting, 0, {}, start_time);
  PacedJob job(holder.context);
  job.set_goal(step_count * mib, start_time + timeout);
  TaskGroup tasks(holder.context.condition);
  for (int index = 0; index < 4; ++index) {
    tasks.spawn(run_steps(holder.context, job, step_count / 4));
  }
  EXPECT_TRUE(fixture.run_task(tasks.wait_for_all()));
  return Seconds(fixture.get_reactor().get_time() - start_time).count();
}

TEST(PacedJob, RunsConcurrentStepsOnIdleDrives) {
  EXPECT_NEAR(measure_job(false, 10s), 0.25, 0.05);
}

TEST(PacedJob, EndsAtItsDeadlineWhileHostsWait) { EXPECT_NEAR(measure_job(true, 10s), 10, 0.5); }

TEST(PacedJob, RunsOneStepAtATimeWhileHostsWait) { EXPECT_NEAR(measure_job(true, 0s), 1, 0.1); }

}  // namespace
}  // namespace dyad
