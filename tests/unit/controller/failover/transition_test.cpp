#include "controller/failover/transition.h"

#include <gtest/gtest.h>

namespace dyad {
namespace {

constexpr BootId boot_a = 0xA;
constexpr BootId boot_b = 0xB;
constexpr CacheId cache_a = 0xCA;
constexpr CacheId cache_b = 0xCB;
constexpr SessionId session_id = 7;

// Controller a's view of a redundant array, in which a owns volume 1 and b owns volume 2.
class FailoverPlan : public testing::Test {
 protected:
  FailoverPlan() {
    const RecoveryRecord record{.mode = VolumeMode::mirrored,
                                .cache_ids = {cache_a, cache_b},
                                .session_id = session_id,
                                .epoch_starts = {{1, 1}}};
    state_.volumes[1] = {
        .config = &volume_configs_[0],
        .reservation = {.epoch = 1, .holder_slot = Slot::a, .holder_boot_id = boot_a},
        .record = record};
    state_.volumes[2] = {
        .config = &volume_configs_[1],
        .reservation = {.epoch = 1, .holder_slot = Slot::b, .holder_boot_id = boot_b},
        .record = record};
    for (const VolumeId volume_id : {1, 2}) {
      volume_configs_.at(volume_id - 1).set_id(volume_id);
      self_.progress[volume_id] = {.volume_id = volume_id, .commit_lsn = 10, .last_lsn = 12};
    }
  }

  std::string describe_plan() const {
    const Transition transition = plan_failover(state_, self_);
    return transition.is_empty() ? "" : describe_transition(transition);
  }

  RecoveryRecord get_planned_record(VolumeId volume_id) const {
    return decode_recovery_record(
               plan_failover(state_, self_).transaction.updates.at(volume_id).value)
        .value();
  }

  std::array<wire::VolumeConfig, 2> volume_configs_;
  ArrayState state_{.generation = 5, .config = std::make_shared<wire::ArrayConfig>()};
  Observations self_{
      .slot = Slot::a,
      .boot_id = boot_a,
      .cache_id = cache_a,
      .session = SessionPeer{.session_id = session_id, .boot_id = boot_b, .cache_id = cache_b},
      .protected_boot_id = boot_b};
};

TEST_F(FailoverPlan, NeverFencesTheSessionPeer) {
  self_.protected_boot_id = 0;
  EXPECT_EQ(describe_plan(), "");
}

TEST_F(FailoverPlan, ALostSessionEvictsAndFencesInOneTransaction) {
  self_.session.reset();
  EXPECT_EQ(describe_plan(), "fenced=1 evicted=1");
  EXPECT_EQ(get_planned_record(1).journal_start_lsn, 11);
  EXPECT_TRUE(get_planned_record(1).lists_cache(cache_b));
  EXPECT_EQ(get_planned_record(2), state_.volumes[2].record);
}

TEST_F(FailoverPlan, ABootingControllerTakesOnlyItsOwnEarlierBoot) {
  self_.session.reset();
  self_.boot_id = 0xAA;
  EXPECT_EQ(describe_plan(), "fenced=1");
  EXPECT_TRUE(plan_failover(state_, self_).transaction.updates.contains(1));
}

TEST_F(FailoverPlan, ABlankCacheIsEligibleOnceTheCheckpointReachesTheJournal) {
  self_ = {.boot_id = 0xAA, .cache_id = 0xCC, .protected_boot_id = 0, .progress = self_.progress};
  VolumeState& volume = state_.volumes[2];
  volume.record.mode = VolumeMode::solo;
  volume.record.journal_start_lsn = 11;
  volume.reservation.marker = 9;
  EXPECT_EQ(describe_plan(), "");
  volume.reservation.marker = 10;
  EXPECT_EQ(describe_plan(), "fenced=1");
}

TEST_F(FailoverPlan, AListedCacheIsNotEligibleIfItsLogEndsBeforeTheJournal) {
  self_.session.reset();
  self_.protected_boot_id = 0;
  state_.volumes.erase(1);
  RecoveryRecord& record = state_.volumes[2].record;
  record.mode = VolumeMode::solo;
  record.journal_start_lsn = self_.progress[2].last_lsn + 2;
  EXPECT_EQ(describe_plan(), "");
  --record.journal_start_lsn;
  EXPECT_EQ(describe_plan(), "fenced=1");

  ++record.journal_start_lsn;
  ++state_.volumes[2].reservation.epoch;  // Its replay may have freed the last record.
  EXPECT_EQ(describe_plan(), "fenced=1");
}

TEST_F(FailoverPlan, WithoutBatteriesACutoverAndAnEvictionContinueTheJournal) {
  wire::ArrayConfig config;
  config.set_format_level(3);
  state_.config = std::make_shared<wire::ArrayConfig>(config);
  RecoveryRecord& record = state_.volumes[1].record;
  record.mode = VolumeMode::solo;
  self_.progress[1].milestone = Milestone::in_sync;
  record = get_planned_record(1);
  EXPECT_EQ(record.mode, VolumeMode::journaled);
  EXPECT_EQ(record.journal_start_lsn, 1);

  self_.session.reset();
  EXPECT_EQ(get_planned_record(1).mode, VolumeMode::solo);
  EXPECT_EQ(get_planned_record(1).journal_start_lsn, 1);
}

TEST_F(FailoverPlan, RecoveryCutsOffTheOldEpochAfterTheEndOfTheLog) {
  self_.session.reset();
  state_.volumes[1].reservation.epoch = 2;
  self_.progress[1].milestone = Milestone::recovered;
  const RecoveryRecord record = get_planned_record(1);
  EXPECT_EQ(record.journal_start_lsn, 11);
  EXPECT_FALSE(record.is_cut_off(1, 12));
  EXPECT_TRUE(record.is_cut_off(1, 13));
  EXPECT_FALSE(record.is_cut_off(2, 13));
}

}  // namespace
}  // namespace dyad
