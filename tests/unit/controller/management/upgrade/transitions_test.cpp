// States that the model array cannot produce: those of newer firmware, and exact races.
#include "controller/management/upgrade/transitions.h"

#include <gtest/gtest-spi.h>

#include "controller/management/upgrade/assignment.h"
#include "controller/management/upgrade/commands.h"
#include "controller/management/upgrade/gates.h"
#include "support/memory_firmware.h"
#include "support/status_assertions.h"

namespace dyad::upgrade {
namespace {

// Controller a is evacuated, in RESTART, from v1 to v2.
class TransitionsTest : public ::testing::Test {
 protected:
  TransitionsTest() {
    config_->set_format_level(1);
    reset_assignment(state_, make_manifest("v2", 1, 2));
    *state_.mutable_source() = make_manifest("v1");
    state_.set_operation(State::UPGRADE);
    state_.set_step(State::RESTART);
    state_.set_evacuated_slot(0);
    state_.set_restart_boot_id(1);
    view_.volumes[1].owner = Slot::b;
    for (const Slot slot : all_slots) {
      view_.controllers[to_index(slot)].online = true;
      get_report(slot).set_boot_id(to_index(slot) + 1);
      get_report(slot).set_serving(true);
      wire::FirmwareReport& firmware = *get_report(slot).mutable_firmware();
      firmware.set_image_id("v1");
      firmware.set_max_format_level(1);
      firmware.set_max_mirror_protocol(1);
      firmware.add_stored_image_ids("v1");
      firmware.add_stored_image_ids("v2");
    }
  }

  wire::ControllerReport& get_report(Slot slot) { return view_.controllers[to_index(slot)].report; }

  std::optional<Step> find_next_step(Slot slot) {
    view_.local_slot = slot;
    const auto transition = find_transition(view_);
    return transition ? std::optional(transition->state.step()) : std::nullopt;
  }

  std::shared_ptr<wire::ArrayConfig> config_ = std::make_shared<wire::ArrayConfig>();
  State& state_ = *config_->mutable_upgrade();
  ArrayView view_{.config = config_,
                  .state = RedundancyState::redundant,
                  .balanced = true,
                  .enclosure_reachable = true,
                  .mirror_connected = true};
};

TEST_F(TransitionsTest, OnlyTheRestartingControllerCancelsItsRestart) {
  ASSERT_TRUE(should_restart_now(view_, state_));
  ASSERT_OK(start_rollback(view_, nullptr, {}, state_));
  EXPECT_FALSE(should_restart_now(view_, state_));
  EXPECT_TRUE(state_.has_evacuated_slot());
  EXPECT_EQ(find_next_step(Slot::b), std::nullopt);
  EXPECT_EQ(find_next_step(Slot::a), State::REBALANCE);
}

TEST_F(TransitionsTest, EachGateForbidsTheRestart) {
  using Change = void (*)(ArrayView&);
  const std::map<std::string, Change> changes{
      {"partner offline", [](ArrayView& view) { view.controllers[1].online = false; }},
      {"partner booting", [](ArrayView& view) { view.controllers[1].report.set_serving(false); }},
      {"no enclosure", [](ArrayView& view) { view.enclosure_reachable = false; }},
      {"no mirror", [](ArrayView& view) { view.mirror_connected = false; }},
      {"resyncing", [](ArrayView& view) { view.state = RedundancyState::resyncing; }},
      {"owns a volume", [](ArrayView& view) { view.volumes[2].owner = Slot::a; }},
      {"last path", [](ArrayView& view) { view.controllers[0].report.add_host_paths(); }},
      {"later boot", [](ArrayView& view) { view.controllers[0].report.set_boot_id(3); }},
  };
  for (const auto& [name, apply_change] : changes) {
    ArrayView view = view_;
    apply_change(view);
    EXPECT_FALSE(should_restart_now(view, state_)) << name;
  }
}

TEST_F(TransitionsTest, PreservesFieldsOfNewerFirmware) {
  const std::string field_100 = "\xa0\x06\x07";
  ASSERT_TRUE(state_.MergeFromString(field_100));
  get_report(Slot::a).set_boot_id(3);
  EXPECT_TRUE(find_transition(view_).value().state.SerializeAsString().ends_with(field_100));
}

TEST_F(TransitionsTest, LeavesUnknownStepToNewerFirmwareWhileThatRuns) {
  state_.set_step(static_cast<Step>(100));
  get_report(Slot::b).mutable_firmware()->set_image_id("v2");
  EXPECT_EQ(find_next_step(Slot::a), std::nullopt);
  get_report(Slot::b).mutable_firmware()->set_image_id("v1");
  EXPECT_EQ(find_next_step(Slot::a), State::STAGE);
}

TEST_F(TransitionsTest, PrecheckWaitsForAFullCacheUntilItsTimeout) {
  state_.set_step(State::PRECHECK);
  state_.clear_evacuated_slot();
  config_->set_cache_bytes(100 * mib);
  get_report(Slot::a).set_dirty_bytes(48 * mib);
  get_report(Slot::b).set_dirty_bytes(48 * mib);
  EXPECT_FALSE(find_transition(view_, {.defers_evacuation = true}));
  EXPECT_EQ(find_next_step(Slot::a), State::EVACUATE);
  get_report(Slot::b).set_dirty_bytes(46 * mib);
  EXPECT_TRUE(find_transition(view_, {.defers_evacuation = true}));
}

TEST_F(TransitionsTest, OwnerThatCannotMirrorRestartsOnlyWithAllDataJournaled) {
  state_.set_step(State::PRECHECK);
  view_.volumes[1].owner = Slot::a;
  wire::FirmwareReport& partner = *get_report(Slot::b).mutable_firmware();
  partner.set_image_id("v2");
  partner.set_min_mirror_protocol(2);
  partner.set_max_mirror_protocol(2);
  EXPECT_TRUE(should_restart_now(view_, state_));
  get_report(Slot::a).set_unjournaled_bytes(512);
  EXPECT_FALSE(should_restart_now(view_, state_));
}

TEST_F(TransitionsTest, CheckReportsLoadOnlyIfThreadsAreBusyAndRatesAreHighOrUnknown) {
  struct Case {
    uint32_t shard_count;
    uint32_t load_percent;
    uint64_t request_rate;  // Of 4 KiB, 60% writes. 0 is unreported.
    bool is_reported;
  };
  for (const Case& entry :
       {Case{1, 90, 100'000, true}, Case{1, 30, 100'000, false}, Case{1, 90, 40'000, false},
        Case{4, 90, 150'000, false}, Case{4, 90, 400'000, true}, Case{4, 90, 0, true}}) {
    config_->set_shard_count(entry.shard_count);
    for (const Slot slot : all_slots) {
      get_report(slot).mutable_firmware()->set_load_percent(entry.load_percent);
      wire::IoWindow& window = *get_report(slot).mutable_recent_io();
      window.set_duration_us(entry.request_rate == 0 ? 0 : 10'000'000);
      window.set_read_count(2 * entry.request_rate);
      window.set_write_count(3 * entry.request_rate);
      window.set_read_bytes(4096 * window.read_count());
      window.set_write_bytes(4096 * window.write_count());
    }
    const Obstacles obstacles = check_upgrade(view_, nullptr, state_.target(), {});
    EXPECT_EQ(obstacles.empty() ? "" : obstacles[0].code, entry.is_reported ? "load_too_high" : "")
        << "request_rate=" << entry.request_rate << " load_percent=" << entry.load_percent;
  }
}

TEST_F(TransitionsTest, CheckReportsTheLoadOfOneShardBesideIdleOnes) {
  struct Case {
    uint32_t load_percent;
    std::array<std::array<uint32_t, 4>, 2> shard_percents;
    bool is_reported;
  };
  config_->set_shard_count(4);
  for (const Case& entry :
       {Case{24, {{{137, 0, 0, 0}, {}}}, true}, Case{24, {{{103, 0, 0, 0}, {}}}, false},
        Case{24, {{{0, 70, 0, 0}, {0, 70, 0, 0}}}, true},
        Case{24, {{{70, 0, 0, 0}, {0, 70, 0, 0}}}, false},
        Case{5, {{{137, 0, 0, 0}, {}}}, false}}) {
    for (const Slot slot : all_slots) {
      const auto& percents = entry.shard_percents.at(to_index(slot));
      get_report(slot).mutable_firmware()->set_load_percent(entry.load_percent);
      get_report(slot).mutable_solo_shard_load_percents()->Assign(percents.begin(), percents.end());
    }
    const Obstacles obstacles = check_upgrade(view_, nullptr, state_.target(), {});
    EXPECT_EQ(obstacles.empty() ? "" : obstacles[0].code, entry.is_reported ? "load_too_high" : "");
  }
}

TEST_F(TransitionsTest, KnownIssueCheckIgnoresWritesThatSaturateTheDrives) {
  config_->set_shard_count(4);
  config_->set_cache_bytes(gib);
  for (const Slot slot : all_slots) {
    get_report(slot).set_dirty_bytes(gib / 2);
    wire::IoWindow& window = *get_report(slot).mutable_recent_io();
    window.set_duration_us(10'000'000);
    window.set_write_count(1000);
    window.set_write_bytes(1000 * mib);
    window.set_longest_pause_us(1'500'000);
  }
  const Obstacles obstacles = check_upgrade(view_, nullptr, state_.target(), {});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(obstacles.empty() ? "" : obstacles[0].code, "load_too_high"),
                          "load_too_high");
}

TEST_F(TransitionsTest, RevisionChangesWithNoteAndCommandButNotWithStep) {
  const ClientOptions first_client{.expected_revision = get_revision(state_), .note = "first"};
  state_.set_step(State::REJOIN);
  ASSERT_OK(apply_client_options(first_client, state_));
  EXPECT_FALSE(apply_client_options(first_client, state_).ok());

  const ClientOptions second_client{.expected_revision = get_revision(state_), .note = "second"};
  ASSERT_OK(start_rollback(view_, nullptr, {}, state_));
  EXPECT_FALSE(apply_client_options(second_client, state_).ok());
  EXPECT_EQ(state_.note(), "first");
}

TEST_F(TransitionsTest, RefusesLongOrUnprintableNote) {
  EXPECT_FALSE(apply_client_options({.note = std::string(max_note_bytes + 1, 'x')}, state_).ok());
  EXPECT_FALSE(apply_client_options({.note = "\xff"}, state_).ok());
}

}  // namespace
}  // namespace dyad::upgrade
