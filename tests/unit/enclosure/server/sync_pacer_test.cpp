#include "enclosure/server/sync_pacer.h"

#include <gtest/gtest.h>

namespace dyad::enclosure {
namespace {

constexpr TimePoint start_time(1h);

SyncPacer make_pacer(uint32_t busy_file_count, Duration sync_duration) {
  SyncPacer pacer;
  for (uint32_t index = 0; index < busy_file_count; ++index) {
    pacer.add_busy_file();
  }
  for (int index = 0; index < 1000; ++index) {
    pacer.record_sync(sync_duration);
  }
  return pacer;
}

TEST(SyncPacer, DelaysNoSyncOfOneStripe) {
  SyncPacer pacer = make_pacer(12, 5ms);
  for (TimePoint now = start_time; now < start_time + 50ms; now += 1ms) {
    EXPECT_EQ(pacer.schedule_sync(now), now);
  }
}

TEST(SyncPacer, BusyFilesShareRoundsUntilTheLoadEnds) {
  SyncPacer pacer = make_pacer(13, 2ms);
  EXPECT_EQ(pacer.schedule_sync(start_time), start_time);
  const TimePoint round_time = pacer.schedule_sync(start_time + 1ms);
  EXPECT_NEAR(to_milliseconds(round_time - start_time), 6, 0.01);
  EXPECT_EQ(pacer.schedule_sync(start_time + 5ms), round_time);
  pacer.remove_busy_file();
  EXPECT_EQ(pacer.schedule_sync(start_time + 5ms), start_time + 5ms);
}

TEST(SyncPacer, SlowSyncsDelayOthersByAtMostOneInterval) {
  SyncPacer pacer = make_pacer(drive_count, 10s);
  for (TimePoint now = start_time; now < start_time + 100ms; now += 100us) {
    EXPECT_LE(pacer.schedule_sync(now) - now, SyncPacer::max_round_interval);
  }
}

TEST(SyncPacer, OneHungSyncBarelyLengthensTheRounds) {
  SyncPacer pacer = make_pacer(drive_count, 1ms);
  pacer.record_sync(1min);
  EXPECT_EQ(pacer.schedule_sync(start_time), start_time);
  EXPECT_LT(pacer.schedule_sync(start_time + 1ms), start_time + 4ms);
}

}  // namespace
}  // namespace dyad::enclosure
