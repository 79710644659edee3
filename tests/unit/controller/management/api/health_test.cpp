#include "controller/management/api/health.h"

#include "common/config/volume_edits.h"
#include "common/format/features.h"
#include "controller/management/api/warnings.h"
#include "controller/management/upgrade/commands.h"
#include "support/status_assertions.h"
#include "unit/controller/management/api/fake_array.h"

namespace dyad::api {
namespace {

// Controller a owns volume 1, and controller b owns volume 2.
ArrayView build_view(bool is_a_drained) {
  wire::ArrayConfig config = build_test_config();
  for (const char* name : {"vol1", "vol2"}) {
    EXPECT_OK(create_volume(config, tib, {.name = name, .size_bytes = mib}, fill_secure_random));
  }
  config.mutable_slots(0)->set_drained(is_a_drained);
  return build_healthy_view(config, /*generation=*/5);
}

TEST(Health, ADrainCompletesOnlyWhenEveryConditionHolds) {
  ArrayView drained_view = build_view(true);
  drained_view.volumes[1] = {.owner = Slot::b, .state = RedundancyState::solo};
  drained_view.volumes[2] = drained_view.volumes[1];
  ASSERT_TRUE(is_safe_to_remove(drained_view, Slot::a));

  const std::vector<void (*)(ArrayView&)> changes{
      [](ArrayView& view) { view.volumes[1].owner = Slot::a; },
      [](ArrayView& view) { view.volumes[1] = {}; },
      [](ArrayView& view) { view.volumes[2].state = RedundancyState::redundant; },
      [](ArrayView& view) { view.controllers[1].report.set_unjournaled_bytes(512); },
      [](ArrayView& view) { view.controllers[1].report.set_applied_generation(4); },
      [](ArrayView& view) { view.controllers[1].online = false; },
      [](ArrayView& view) { view.enclosure_reachable = false; },
      [](ArrayView& view) { view.config = build_view(false).config; },
  };
  for (size_t index = 0; index < changes.size(); ++index) {
    ArrayView view = drained_view;
    changes[index](view);
    EXPECT_FALSE(is_safe_to_remove(view, Slot::a)) << "change " << index;
  }
}

TEST(Health, PowerLossProtectionEndsWithTheFirstVolumeThatIsNotJournaled) {
  ArrayView view = build_view(false);
  ASSERT_TRUE(has_feature(view.config->format_level(), Feature::journaled_mode));
  view.controllers[0].report.set_lacks_battery(true);
  view.volumes[1].required_record_count = 0;
  view.volumes[2].required_record_count = 0;
  EXPECT_EQ(get_power_loss_protection(view), "journal");
  view.volumes[2].required_record_count.reset();
  EXPECT_EQ(get_power_loss_protection(view), "none");
}

TEST(Health, AnUnfinishedShutdownMakesTheArrayOffline) {
  ArrayView view = build_view(false);
  wire::ArrayConfig config = *view.config;
  config.mutable_shutdown()->add_boot_ids(7);
  view.config = std::make_shared<wire::ArrayConfig>(config);
  EXPECT_EQ(get_array_state(view), RedundancyState::redundant);

  view.controllers[0].report.set_boot_id(7);
  EXPECT_EQ(get_array_state(view), RedundancyState::offline);
  EXPECT_FALSE(is_volume_served(view, 1));
  EXPECT_TRUE(diagnose_array(view).cause.starts_with("The array is shutting down"));
}

TEST(Health, WarnsWhileWritesWaitForTheStore) {
  ArrayView view = build_view(false);
  view.controllers[1].report.set_awaits_store_commit(true);
  EXPECT_EQ(find_warnings(view).at(0).code, "store_commit_stalled");
}

TEST(Health, RefusesToDrainTheOnlyControllerThatCanServe) {
  ArrayView view = build_view(false);
  EXPECT_OK(check_drain(view, Slot::a));
  view.volumes[1].state = RedundancyState::resyncing;
  EXPECT_ERROR(check_drain(view, Slot::a), "controller b is not in sync for 1 volume");
  EXPECT_OK(check_drain(view, Slot::b));
  view.controllers[1].online = false;
  EXPECT_ERROR(check_drain(view, Slot::a), "controller b is offline");
}

TEST(Health, AVolumeIsServedOnceEachConnectedControllerHasAppliedIt) {
  ArrayView view = build_view(false);
  EXPECT_TRUE(is_volume_served(view, 1));
  view.controllers[1].report.set_applied_generation(4);
  EXPECT_FALSE(is_volume_served(view, 1));
  view.mirror_connected = false;
  EXPECT_TRUE(is_volume_served(view, 1));
  view.volumes.erase(1);
  EXPECT_FALSE(is_volume_served(view, 1));
}

TEST(Health, TheRemedyNamesTheControllerThatIsNeeded) {
  ArrayView view = build_view(false);
  EXPECT_EQ(diagnose_array(view).remedy, "");
  view.state = RedundancyState::solo;
  view.controllers[1].online = false;
  EXPECT_TRUE(diagnose_array(view).remedy.starts_with("Restart or replace controller b"));
  view.state = RedundancyState::offline;
  view.volumes[2] = {.required_cache_ids = {7}};
  EXPECT_TRUE(diagnose_array(view).remedy.starts_with("Start controller b"));
}

TEST(Health, AControllerThatFailsInAPausedUpgradeIsOffline) {
  ArrayView view = build_view(false);
  const auto config = std::make_shared<wire::ArrayConfig>(*view.config);
  view.config = config;
  view.state = RedundancyState::solo;
  view.controllers[1].online = false;
  config->mutable_upgrade()->set_evacuated_slot(1);
  config->mutable_upgrade()->set_step(wire::UpgradeState::RESTART);
  EXPECT_EQ(diagnose_array(view).cause, "Controller b is changing its firmware.");
  config->mutable_upgrade()->set_step(wire::UpgradeState::EVACUATE);
  EXPECT_TRUE(diagnose_array(view).cause.starts_with("Controller b is offline."));
}

bool has_code(const upgrade::Obstacles& obstacles, const std::string& code) {
  return std::ranges::count(obstacles, code, &upgrade::Obstacle::code) > 0;
}

TEST(Health, WarnsOfAClockOffsetOnlyIfBothControllersReportTheTime) {
  ArrayView view = build_view(false);
  view.controllers[0].report.set_unix_time_us(100'000'000);
  EXPECT_FALSE(has_code(find_warnings(view), "clock_offset"));
  view.controllers[1].report.set_unix_time_us(101'000'000);
  EXPECT_FALSE(has_code(find_warnings(view), "clock_offset"));
  view.controllers[1].report.set_unix_time_us(1'000'000);
  EXPECT_TRUE(has_code(find_warnings(view), "clock_offset"));
}

TEST(Health, FailingDrivesAndAddressesAreWarningsAndUpgradeObstacles) {
  const ArrayView healthy_view = build_view(false);
  ArrayView view = healthy_view;
  view.controllers[1].report.mutable_recent_io()->set_error_count(3);
  view.controllers[1].report.set_stalled_volume_count(1);
  view.controllers[1].report.add_listen_errors("cannot listen");
  for (const char* code : {"media_errors", "destage_stalled", "listen_failed"}) {
    EXPECT_TRUE(has_code(find_warnings(view), code)) << code;
    EXPECT_TRUE(has_code(upgrade::check_upgrade(view, nullptr, {}, {}), code)) << code;
    EXPECT_FALSE(has_code(upgrade::check_upgrade(healthy_view, nullptr, {}, {}), code)) << code;
  }
}

}  // namespace
}  // namespace dyad::api
