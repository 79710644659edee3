#include "controller/datapath/destage/destage_scheduler.h"

#include <gtest/gtest.h>

#include "fuzz/environment.h"

namespace dyad {
namespace {

constexpr TimePoint start_time(10s);

class FakeDestager final : public Destager {
 public:
  explicit FakeDestager(DestageScheduler& scheduler) : scheduler_(scheduler) {
    scheduler_.add_destager(*this);
  }
  ~FakeDestager() override { scheduler_.remove_destager(*this); }

  void track_time(TimePoint /*now*/) override {}
  DestageDemand get_demand() const override { return demand; }
  void start_checkpoint(TimePoint /*now*/, CachePressure /*pressure*/) override {
    ++checkpoint_count;
  }
  DestageStep submit_records() override {
    ++step_count;
    return step;
  }
  void check_invariants() const override {}

  DestageDemand demand{.is_dirty = true, .last_write_time = start_time};
  DestageStep step = DestageStep::ends_turn;
  int checkpoint_count = 0;
  int step_count = 0;

 private:
  DestageScheduler& scheduler_;
};

class DestageSchedulerTest : public testing::Test {
 protected:
  void run_tick(CachePressure pressure, TimePoint now = start_time) {
    scheduler_.tick(now, pressure, JournalPressure::low);
    for (int poll_index = 0; poll_index < poll_count; ++poll_index) {
      scheduler_.poll();
    }
  }

  static constexpr int poll_count = 4;

  fuzz::Environment environment_;
  std::unique_ptr<DeferredCall> poll_call_ = environment_.get_reactor().create_deferred_call([] {});
  DestageTotals totals_;
  DestageScheduler scheduler_{environment_.get_reactor(), totals_, *poll_call_};
  FakeDestager first_{scheduler_};
  FakeDestager second_{scheduler_};
};

TEST_F(DestageSchedulerTest, OnlyCheckpointsUntilADestagerIsIdle) {
  run_tick(CachePressure::low);
  EXPECT_EQ(first_.step_count + second_.step_count, 0);
  EXPECT_EQ(first_.checkpoint_count, 1);

  second_.demand.last_write_time = start_time + 1s;
  run_tick(CachePressure::low, start_time + 1s);
  EXPECT_EQ(first_.step_count, poll_count);
  EXPECT_EQ(second_.step_count, 0);
}

TEST_F(DestageSchedulerTest, AlternatesBetweenDestagersWhoseStepsEndTheirTurns) {
  run_tick(CachePressure::above_threshold);
  EXPECT_EQ(first_.step_count, poll_count / 2);
  EXPECT_EQ(second_.step_count, poll_count / 2);
}

TEST_F(DestageSchedulerTest, KeepsTheTurnWhileABatchIsOpen) {
  first_.step = second_.step = DestageStep::continues_turn;
  run_tick(CachePressure::above_threshold);
  EXPECT_EQ(std::max(first_.step_count, second_.step_count), poll_count);
}

TEST_F(DestageSchedulerTest, UrgentRecordsExcludeOthersUnlessTheyAreStalled) {
  first_.demand.is_urgent = true;
  run_tick(CachePressure::above_threshold);
  EXPECT_EQ(second_.step_count, 0);

  first_.demand.health.is_stalled = true;
  run_tick(CachePressure::above_threshold);
  EXPECT_EQ(second_.step_count, poll_count / 2);
}

TEST_F(DestageSchedulerTest, YieldsToALateJournalUnlessTheCacheIsNearlyFull) {
  first_.demand.is_urgent = true;
  run_tick(CachePressure::above_threshold);
  EXPECT_FALSE(scheduler_.must_yield());

  second_.demand.is_journal_late = true;
  run_tick(CachePressure::above_threshold);
  EXPECT_TRUE(scheduler_.must_yield());

  run_tick(CachePressure::nearly_full);
  EXPECT_FALSE(scheduler_.must_yield());

  second_.demand.is_journal_late = false;
  run_tick(CachePressure::above_threshold, start_time + 200ms);
  EXPECT_TRUE(scheduler_.must_yield());
  run_tick(CachePressure::above_threshold, start_time + 300ms);
  EXPECT_FALSE(scheduler_.must_yield());
}

TEST_F(DestageSchedulerTest, SkipsADestagerBeforeItsRetryTime) {
  first_.demand.retry_time = start_time + 20ms;
  run_tick(CachePressure::nearly_full);
  EXPECT_EQ(first_.checkpoint_count + first_.step_count, 0);
  EXPECT_EQ(second_.step_count, poll_count);
}

}  // namespace
}  // namespace dyad
