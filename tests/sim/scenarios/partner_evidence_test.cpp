// Old copies of files that only the partner, or the journal, can show to be old.
#include <gtest/gtest-spi.h>

#include "sim/campaign/media_swap.h"
#include "sim/scenarios/cache_scenario.h"
#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

// The parameter is the seed.
class RecentCacheCopy : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RecentCacheCopy, testing::Range<uint64_t>(1, 7));

TEST_P(RecentCacheCopy, IsQuarantinedIfThePartnerBootsWithALongerLog) {
  CacheScenario scenario(GetParam());
  SimulatedArray& array = scenario.array;
  const CacheImage old_cache = scenario.a.get_cache().copy_file();
  ASSERT_OK(scenario.write_marker({.volume_id = static_cast<VolumeId>(1 + GetParam() % 2)}));
  array.get_enclosure().kill();
  scenario.kill_both_controllers();
  scenario.a.restore_cache(old_cache);
  scenario.prevent_destage();  // A checkpoint would make the copy harmless.

  array.get_enclosure().start();
  scenario.a.start();
  ASSERT_OK(array.run_for(200ms));
  scenario.b.start();
  ASSERT_OK(array.run_for(300ms));
  array.heal();
  EXPECT_OK(scenario.verify_and_heal());
  EXPECT_EQ(scenario.count_messages("quarantining"), 1);
}

TEST(RecentCacheCopyOfManyVolumes, IsQuarantinedIfTheEvidenceExceedsTheMailbox) {
  constexpr VolumeId volume_count = 400;
  IdleScenario scenario(
      {.controllers = {CacheScenario::controller_options, CacheScenario::controller_options},
       .volumes = std::vector<VolumeOptions>(volume_count),
       .hosts = std::vector<host::InitiatorOptions>(1),
       .cache_bytes = 4 * mib,
       .initial_lsn = Lsn{1} << 60});
  SimulatedArray& array = scenario.array;
  array.get_enclosure().get_storage_faults().failing_extent = {0, simulated_drive_bytes};
  for (VolumeId volume_id = 1; volume_id <= volume_count; ++volume_id) {
    ASSERT_OK(array.write_block({volume_id, 0}));
  }
  const CacheImage old_cache = scenario.a.get_cache().copy_file();
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.write_block({volume_count, 0}));
  array.get_enclosure().kill();
  scenario.b.kill();
  scenario.a.restore_cache(old_cache);

  array.get_enclosure().start();
  scenario.a.start();
  scenario.b.start();
  ASSERT_OK(array.run_for(500ms));
  EXPECT_EQ(array.get_simulation().count_messages("quarantining"), 1);
  array.heal();
  ASSERT_OK_AND_ASSIGN(const history::WriteId read_contents, array.read_block({volume_count, 0}));
  EXPECT_EQ(read_contents, contents);
}

TEST_P(RecentCacheCopy, IsCompletedFromTheJournalWithoutBatteries) {
  ArrayOptions options =
      SlowDestageScenario::make_options(/*format_level=*/3, /*has_batteries=*/false);
  options.seed = GetParam();
  SlowDestageScenario scenario(options);
  const auto volume_id = static_cast<VolumeId>(1 + GetParam() % 2);
  const CacheImage old_cache = scenario.a.get_cache().copy_file();
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, scenario.write_blocks(3, volume_id));
  scenario.array.get_enclosure().kill();
  scenario.b.kill();
  scenario.a.restore_cache(old_cache);

  scenario.array.get_enclosure().start();
  scenario.a.start();
  scenario.expect_contents({volume_id, 2}, contents);
}

// The replay frees the cache's last record, because one that is only in the journal supersedes it.
// So the cache file of b ends below the LSN that a has left in its mailbox.
TEST(CacheAfterAReplay, IsNotQuarantinedAsAnOldCopy) {
  constexpr BlockAddress last_address{.volume_id = 1, .block_index = 199};
  SlowDestageScenario scenario(
      SlowDestageScenario::make_options(/*format_level=*/2, /*has_batteries=*/true));
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.write_blocks(last_address.block_index));
  ASSERT_OK_AND_ASSIGN(const history::WriteId mirrored_contents, array.write_block({1, 198}));
  ASSERT_OK(array.write_block(last_address));
  scenario.a.kill();
  scenario.b.kill();  // Before it learns that the last record is committed.
  scenario.a.start();
  ASSERT_OK_AND_ASSIGN(const history::WriteId journaled_contents, array.write_block(last_address));
  ASSERT_OK(array.run_for(200ms));
  scenario.a.kill();
  scenario.b.start();
  ASSERT_OK(array.wait_until([&] {
    return array.get_owner(1) == Slot::b &&
           get_recovery_record(array, 1).get_established_epoch() == array.get_reservation(1).epoch;
  }));
  scenario.b.kill();
  ASSERT_FALSE(scenario.is_complete_on_drives());

  scenario.b.start();
  ASSERT_OK(array.run_for(200ms));
  ASSERT_EQ(array.get_simulation().count_messages("quarantining"), 0);
  scenario.expect_contents({1, 198}, mirrored_contents);
  scenario.expect_contents(last_address, journaled_contents);
}

// Here b is not the latest holder, so it compares the caches. But a was fenced and had to reboot
// before it took the volume back, which cleared the evidence in its mailbox.
TEST(CacheAfterAReplay, IsNotQuarantinedAfterThePartnerHasTakenTheVolumeBack) {
  constexpr BlockAddress last_address{.volume_id = 1, .block_index = 299};
  SlowDestageScenario scenario(
      SlowDestageScenario::make_options(/*format_level=*/2, /*has_batteries=*/true));
  SimulatedArray& array = scenario.array;
  const auto wait_for_takeover = [&](Slot slot) {
    return array.wait_until([&] {
      return array.get_owner(1) == slot && get_recovery_record(array, 1).get_established_epoch() ==
                                               array.get_reservation(1).epoch;
    });
  };
  ASSERT_OK(scenario.write_blocks(last_address.block_index));
  ASSERT_OK_AND_ASSIGN(const history::WriteId mirrored_contents, array.write_block({1, 298}));
  ASSERT_OK(array.write_block(last_address));
  scenario.a.kill();
  scenario.b.kill();  // Before it learns that the last record is committed.
  scenario.a.start();
  ASSERT_OK_AND_ASSIGN(const history::WriteId journaled_contents, array.write_block(last_address));
  ASSERT_OK(array.run_for(200ms));
  array.pause_controller(Slot::a);
  scenario.b.start();
  ASSERT_OK(wait_for_takeover(Slot::b));
  scenario.b.kill();
  scenario.a.resume();
  ASSERT_OK(wait_for_takeover(Slot::a));
  ASSERT_OK(array.run_for(100ms));
  scenario.a.replace_with_spare();
  ASSERT_FALSE(scenario.is_complete_on_drives());

  scenario.b.start();
  ASSERT_OK(array.run_for(200ms));
  ASSERT_EQ(array.get_simulation().count_messages("quarantining"), 0);
  scenario.expect_contents({1, 298}, mirrored_contents);
  scenario.expect_contents(last_address, journaled_contents);
}

Status take_over_from_paused_b(SimulatedArray& array) {
  array.pause_controller(Slot::b);
  RETURN_IF_ERROR(array.wait_for_message("recovered="));
  return array.run_for(100ms);
}

TEST(OldEnclosureCopy, IsRefusedByAControllerThatWasPausedWhileItsPartnerRefusesIt) {
  for (const uint32_t format_level : {2, 3}) {
    IdleScenario scenario({.format_level = format_level});
    SimulatedArray& array = scenario.array;
    EnclosureNode& enclosure = array.get_enclosure();
    ASSERT_OK(take_over_from_paused_b(array));
    const EnclosureMedia copy = enclosure.get_media();
    ASSERT_OK(array.write_block({}));
    ASSERT_OK(array.run_for(2s));

    enclosure.kill();
    enclosure.start_on_wrong_media(copy);
    scenario.b.resume();
    EXPECT_TRUE(absl::IsDeadlineExceeded(array.read_block({}).status()));
    ASSERT_OK(array.run_for(1s));
    enclosure.restore_own_media();
    array.heal();
    ASSERT_OK(scenario.verify_and_heal());
  }
}

TEST(OldEnclosureCopy, IsRefusedByAResumedControllerIfItLacksOnlyThePartnersLastCheckpoint) {
  IdleScenario scenario({.format_level = 3});
  SimulatedArray& array = scenario.array;
  EnclosureNode& enclosure = array.get_enclosure();
  ASSERT_OK(take_over_from_paused_b(array));
  const Lsn checkpoint_lsn = array.get_reservation(1).marker;
  ASSERT_OK(array.write_block({}));
  ASSERT_OK(array.poll_until([&] { return array.get_reservation(1).marker > checkpoint_lsn; }, 5s));
  ASSERT_OK(array.run_for(100ms));

  // No heartbeat has reported the checkpoint's commit_count if it is in the last 25 ms.
  enclosure.kill();
  EnclosureMedia copy = enclosure.get_media();
  copy.state.table.reservations.at(1).marker = checkpoint_lsn;
  enclosure.start_on_wrong_media(copy);
  scenario.b.resume();
  ASSERT_OK(array.run_for(1s));
  enclosure.restore_own_media();
  array.heal();
  ASSERT_OK(scenario.verify_and_heal());
}

// a reaches the copy before b posts its refusal, and still has its verdict that b has stalled.
TEST(OldEnclosureCopy, IsNotRecordedInTheCacheFileBeforeThePartnerCanRefuseIt) {
  IdleScenario scenario({.format_level = 3});
  SimulatedArray& array = scenario.array;
  EnclosureNode& enclosure = array.get_enclosure();
  ASSERT_OK(take_over_from_paused_b(array));
  array.pause_controller(Slot::a);
  ASSERT_OK(array.run_for(50ms));
  scenario.b.kill();
  scenario.b.start();
  const auto advance_store = [&] {
    const uint64_t commit_count = get_position(enclosure.get_stored_state()).commit_count;
    return array.poll_until(
        [&] { return get_position(enclosure.get_stored_state()).commit_count > commit_count; }, 3s);
  };
  const EnclosureMedia copy = enclosure.get_media();
  ASSERT_OK(array.poll_until([&] { return array.get_owner(1) == Slot::b; }, 3s));
  ASSERT_OK(advance_store());
  ASSERT_OK(array.run_for(100ms));

  array.pause_controller(Slot::b);
  enclosure.kill();
  enclosure.start_on_wrong_media(copy);
  scenario.a.resume();
  ASSERT_OK(array.run_for(300ms));
  scenario.b.resume();
  ASSERT_OK(array.wait_for_message("refusing the enclosure, as the partner does"));
  enclosure.restore_own_media();
  array.heal();
  EXPECT_OK(scenario.verify_and_heal());
}

TEST(OldEnclosureCopy, IsNotServedFromABlankCacheWhileTheBootingPartnerRefusesIt) {
  for (const Duration boot_delay : {0ms, 2ms, 50ms}) {
    ArrayOptions options =
        SlowDestageScenario::make_options(/*format_level=*/3, /*has_batteries=*/false);
    options.enclosure = {};
    SlowDestageScenario scenario(options);
    SimulatedArray& array = scenario.array;
    EnclosureNode& enclosure = array.get_enclosure();
    ASSERT_OK(array.poll_until([&] { return scenario.is_complete_on_drives(); }, 10s));
    const EnclosureMedia copy = enclosure.get_media();
    ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.write_block({}));
    ASSERT_OK(array.run_for(2s));
    scenario.a.kill();
    scenario.b.replace_with_spare();
    enclosure.kill();

    enclosure.start_on_wrong_media(copy);
    scenario.a.may_refuse_enclosure = true;
    scenario.b.start();
    ASSERT_OK(array.run_for(boot_delay));
    scenario.a.start();
    EXPECT_TRUE(absl::IsDeadlineExceeded(array.read_block({}).status()));
    enclosure.restore_own_media();
    array.heal();
    scenario.expect_contents({}, contents);
    ASSERT_OK(scenario.verify_and_heal());
  }
}

// Controller a has served a store that lacks the position in the cache of b. Then the enclosure
// has restarted, and b has posted its refusal while a was paused.
class AbandonedHistory : public testing::Test, protected SlowDestageScenario {
 protected:
  AbandonedHistory() : SlowDestageScenario(make_fast_options()) {}

  static ArrayOptions make_fast_options() {
    ArrayOptions options = make_options(/*format_level=*/3, /*has_batteries=*/false);
    options.enclosure = {};
    return options;
  }

  void SetUp() override {
    EnclosureNode& enclosure = array.get_enclosure();
    ASSERT_OK(array.poll_until([&] { return is_complete_on_drives(); }, 10s));
    b.kill();
    a.kill();
    enclosure.kill();
    for (StoreRun& run : enclosure.get_media().state.history->runs) {
      ++run.id;
    }
    enclosure.start();
    a.replace_with_spare();
    a.start();
    ASSERT_OK_AND_ASSIGN(contents_, array.write_block({}));
    ASSERT_OK(array.run_for(1s));

    b.may_refuse_enclosure = true;
    enclosure.kill();
    array.pause_controller(Slot::a);
    enclosure.start();
    b.start();
    ASSERT_OK(array.wait_for_message("descends from an old copy"));
    b.kill();
  }

  history::WriteId contents_{};
};

TEST_F(AbandonedHistory, RefusalDoesNotStopTheServingController) {
  const uint32_t boot_count = a.get_boot_count();
  a.resume();
  expect_contents({}, contents_);
  EXPECT_EQ(a.get_boot_count(), boot_count);
}

TEST_F(AbandonedHistory, RefusalDoesNotBlockTheNextBootOfTheServingController) {
  a.kill();
  a.start();
  expect_contents({}, contents_);
  b.start();
  ASSERT_OK(array.run_for(3s));
  expect_contents({}, contents_);
}

// A blank cache cannot tell this store from an old copy.
TEST_F(AbandonedHistory, RefusalBlocksASpareUntilTheCacheIsReplaced) {
  a.replace_with_spare();
  a.start();
  EXPECT_TRUE(absl::IsDeadlineExceeded(array.read_block({}).status()));
  b.replace_with_spare();
  b.start();
  expect_contents({}, contents_);
}

TEST(KnownIssue, StaleCacheStopsItsPartnerAtFormatLevel2) {
  ArrayOptions options =
      SlowDestageScenario::make_options(/*format_level=*/2, /*has_batteries=*/true);
  options.enclosure = {};
  SlowDestageScenario scenario(options);
  SimulatedArray& array = scenario.array;
  EnclosureNode& enclosure = array.get_enclosure();
  scenario.b.kill();
  ASSERT_OK(array.run_for(3s));
  const EnclosureMedia copy = enclosure.get_media();
  for (int count = 0; count < 3; ++count) {  // Only the cache of b keeps these generations.
    scenario.b.start();
    ASSERT_OK(array.run_for(3s));
    scenario.b.kill();
  }
  scenario.a.replace_with_spare();
  enclosure.kill();
  enclosure.get_media() = copy;
  enclosure.start();
  scenario.a.start();
  ASSERT_OK(array.write_block({}));

  scenario.b.may_refuse_enclosure = true;
  enclosure.kill();
  array.pause_controller(Slot::a);
  enclosure.start();
  scenario.b.start();
  ASSERT_OK(array.wait_for_message("refusing the enclosure"));
  scenario.b.kill();
  scenario.a.resume();
  EXPECT_NONFATAL_FAILURE(EXPECT_OK(array.read_block({})), "DEADLINE_EXCEEDED");
}

TEST(OldEnclosureCopy, IsNotUsedByAResumedControllerBeforeItsPartnerRefusesIt) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    Scenario scenario({.seed = seed, .format_level = 3});
    ASSERT_OK(run_enclosure_on_wrong_media(scenario.array, scenario.workload, Slot::b));
    scenario.array.heal();
    ASSERT_OK(scenario.verify_and_heal());
  }
}

}  // namespace
}  // namespace dyad::sim
