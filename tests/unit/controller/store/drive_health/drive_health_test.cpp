#include "controller/store/drive_health/drive_health.h"

#include <gtest/gtest.h>

#include <map>

#include "common/base/index_table.h"

namespace dyad {
namespace {

using Kind = StoreCommand::Kind;

// Drives with fixed latencies, on one connection.
class DriveHealthTest : public testing::Test {
 protected:
  void start_command(Kind kind, uint32_t drive_index) {
    const uint32_t index = indexes_.allocate();
    health.record_start(Lane::foreground, index, kind, {drive_index, 0, page_bytes});
    const auto& latencies = kind == Kind::read ? read_latencies : write_latencies;
    completions_.emplace(now_ + latencies.at(drive_index), std::pair(index, drive_index));
  }

  void start_on_all_drives(Kind kind) {
    for (uint32_t index = 0; index < drive_count; ++index) {
      start_command(kind, index);
    }
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += DriveHealth::tick_interval;
      while (!is_stalled && !completions_.empty() && completions_.begin()->first <= now_) {
        const auto [index, drive_index] = completions_.extract(completions_.begin()).mapped();
        health.record_end(
            Lane::foreground, index,
            failing[drive_index] ? DriveHealth::Outcome::error : DriveHealth::Outcome::success);
        indexes_.release(index);
      }
      for (const DriveHealth::Probe& probe : health.record_tick(now_)) {
        start_command(Kind::read, probe.drive_index);
      }
      ever_bypassed |= select_drives(
          [this](uint32_t index) { return health.get_condition(index) >= DriveCondition::slow; });
    }
  }

  DriveHealth health;
  std::array<Duration, drive_count> read_latencies{};
  std::array<Duration, drive_count> write_latencies{};
  DriveMask failing;
  DriveMask ever_bypassed;
  bool is_stalled = false;

 private:
  TimePoint now_;
  IndexTable<bool> indexes_;
  std::multimap<TimePoint, std::pair<uint32_t, uint32_t>> completions_;
};

TEST_F(DriveHealthTest, TimesOutLoneWriteOnHungDrive) {
  read_latencies[5] = write_latencies[5] = 1h;
  start_command(Kind::write, 5);

  run_for(100ms);
  EXPECT_EQ(health.get_condition(5), DriveCondition::slow);
  EXPECT_FALSE(health.has_write_timeout(5));
  run_for(150ms);
  EXPECT_EQ(health.get_condition(5), DriveCondition::unresponsive);
  EXPECT_TRUE(health.has_write_timeout(5));
  EXPECT_TRUE(health.get_drives_to_fail().none());
  run_for(DriveHealth::max_bypass_duration);
  EXPECT_EQ(health.get_drives_to_fail(), DriveMask().set(5));
}

TEST_F(DriveHealthTest, BoundsAndReportsCommandsOnHungDrive) {
  read_latencies[5] = 1h;
  start_command(Kind::read, 5);
  run_for(50ms);

  uint32_t command_count = 1;
  for (; health.can_send(5); ++command_count) {
    ASSERT_LT(command_count, 10);
    start_command(Kind::read, 5);
  }
  run_for(DriveHealth::tick_interval);
  EXPECT_EQ(health.get_stalled_load(Lane::foreground).command_count, command_count);
}

TEST_F(DriveHealthTest, BypassesSlowDriveUntilProbesArePrompt) {
  read_latencies[5] = 40ms;
  start_command(Kind::read, 5);
  run_for(2s);
  EXPECT_EQ(health.get_bypassed_drives(), DriveMask().set(5));

  read_latencies[5] = {};
  run_for(300ms);
  EXPECT_EQ(health.get_condition(5), DriveCondition::healthy);
  EXPECT_FALSE(health.needs_tick());
}

TEST_F(DriveHealthTest, BlamesNoDriveForStalledConnection) {
  start_command(Kind::read, 5);
  start_command(Kind::write, 6);
  is_stalled = true;
  run_for(3s);
  is_stalled = false;
  run_for(1s);

  EXPECT_TRUE(ever_bypassed.none());
}

TEST_F(DriveHealthTest, BlamesNoDriveForSlowWritesEverywhere) {
  for (uint32_t index = 0; index < drive_count; ++index) {
    write_latencies.at(index) = index * 30ms;  // As under a rate cap.
  }
  start_on_all_drives(Kind::write);
  run_for(2s);

  EXPECT_TRUE(ever_bypassed.none());
}

TEST_F(DriveHealthTest, BlamesNoDriveIfMostAreSlow) {
  std::fill_n(read_latencies.begin(), 16, 500ms);
  start_on_all_drives(Kind::read);
  run_for(2 * DriveHealth::max_bypass_duration);

  EXPECT_TRUE(health.get_bypassed_drives().none());
  EXPECT_TRUE(health.get_drives_to_fail().none());
}

TEST_F(DriveHealthTest, FailsTwoDrivesThatKeepFailingButNotThree) {
  failing.set(1).set(2).set(3);
  start_on_all_drives(Kind::read);
  run_for(2 * DriveHealth::max_bypass_duration);
  EXPECT_EQ(health.get_bypassed_drives(), failing);
  EXPECT_TRUE(health.get_drives_to_fail().none());

  failing.reset(3);
  run_for(1s);
  EXPECT_TRUE(health.get_drives_to_fail().none());
  run_for(DriveHealth::max_bypass_duration);
  EXPECT_EQ(health.get_drives_to_fail(), failing);
}

TEST_F(DriveHealthTest, FailsNoDriveThatIsLastToRecoverFromCommonOutage) {
  failing.set();
  for (int count = 0; count < 10; ++count) {
    start_on_all_drives(Kind::write);
    run_for(2s);
  }

  failing = DriveMask().set(5);
  start_on_all_drives(Kind::write);
  run_for(1s);

  EXPECT_EQ(health.get_bypassed_drives(), failing);
  EXPECT_TRUE(health.get_drives_to_fail().none());
}

TEST_F(DriveHealthTest, CommonOutageDoesNotHideLaterFault) {
  failing.set();
  start_on_all_drives(Kind::write);
  run_for(10ms);
  failing.reset();
  run_for(2s);

  failing.set(5);
  start_command(Kind::write, 5);
  run_for(10ms);

  EXPECT_EQ(select_drives([this](uint32_t index) {
              return health.get_condition(index) != DriveCondition::healthy;
            }),
            failing);
}

TEST_F(DriveHealthTest, FailsDriveWhoseWritesKeepTimingOut) {
  write_latencies[5] = 1s;
  for (int count = 0; count < 4; ++count) {
    EXPECT_TRUE(health.get_drives_to_fail().none());
    start_on_all_drives(Kind::write);
    run_for(250ms);
    EXPECT_TRUE(health.has_write_timeout(5));
    run_for(2s);
  }
  EXPECT_EQ(health.get_drives_to_fail(), DriveMask().set(5));
}

}  // namespace
}  // namespace dyad
