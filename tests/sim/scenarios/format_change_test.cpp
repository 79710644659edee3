// Changes between format levels 2 and 3, beside configuration changes, pauses and power losses.
#include <gtest/gtest-spi.h>

#include "common/config/host_edits.h"
#include "common/config/volume_edits.h"
#include "sim/array/home_faults.h"
#include "sim/array/journal_media.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

using upgrade::State;

// The workload never uses this volume, so it can be deleted.
constexpr VolumeId unused_volume_id = 4;

ArrayOptions make_format_change_options(uint64_t seed, bool has_batteries) {
  ArrayOptions options{.seed = seed};
  options.volumes.assign(unused_volume_id, {.size_bytes = 32 * kib});
  // The workload must not overwrite the block of expect_write_survives_power_loss.
  options.volumes[1] = {.size_bytes = 32 * kib + page_bytes, .unused_bytes = page_bytes};
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.battery_backed = has_batteries;
  }
  return options;
}

// An array at level 2, whose firmware offers level 3.
struct FormatScenario : IdleScenario {
  explicit FormatScenario(uint64_t seed = 1, bool has_batteries = false,
                          const char* version = level_3_version)
      : IdleScenario(make_format_change_options(seed, has_batteries)) {
    workload.remove_volume(unused_volume_id);
    EXPECT_OK(complete_command(administrator.start_upgrade(version)));
    workload.start();
  }

  Status complete_command(const CommandResult& result) {
    RETURN_IF_ERROR(administrator.wait_for_result(result));
    return array.wait_until_settled();
  }

  uint64_t get_generation() { return array.get_enclosure().get_stored_state().table.generation; }
  uint32_t get_format_level() const { return array.get_stored_config().format_level(); }

  // Returns after `commit_count` transactions. Returns false if the level changes before that.
  bool run_commits(uint64_t commit_count) {
    const uint32_t initial_level = get_format_level();
    for (; commit_count > 0 && get_format_level() == initial_level; --commit_count) {
      const uint64_t generation = get_generation();
      EXPECT_OK(array.wait_until([&] { return get_generation() > generation; }));
    }
    return commit_count == 0;
  }

  Status wait_for_power_loss_protection() {
    const auto is_protected = [](const auto& entry) {
      return entry.second.required_record_count == 0U;
    };
    return array.poll_until(
        [&] {
          return std::ranges::all_of(a.get_control_plane()->get_view().volumes, is_protected);
        },
        10s);
  }

  // The rollback cannot remove the home map of volume 1, whose metadata extents reject writes.
  Status start_blocked_rollback() {
    RETURN_IF_ERROR(complete_command(administrator.start_activation()));
    RETURN_IF_ERROR(wait_for_power_loss_protection());
    workload.stop();
    array.get_enclosure().get_storage_faults().failing_extent =
        array.get_reservation(1).extents.back();
    RETURN_IF_ERROR(administrator.wait_for_result(administrator.start_rollback()));
    return array.run_for(1s);
  }

  void expect_write_survives_power_loss() {
    EXPECT_EQ(get_format_level(), 3);
    ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.write_block({.volume_id = 2}));
    a.cut_power();
    b.cut_power();
    array.heal();
    ASSERT_OK(array.wait_until([&] { return array.is_redundant(); }, 10s));
    EXPECT_EQ(array.read_block({.volume_id = 2}).value(), contents);
    EXPECT_OK(workload.stop_and_verify());
  }
};

using ConfigChange = CommandResult (*)(Administrator&);

const std::map<std::string, ConfigChange> config_changes{
    {"create", [](Administrator& admin) { return admin.create_volume({.size_bytes = 32 * kib}); }},
    {"resize", [](Administrator& admin) { return admin.resize_volume(unused_volume_id, 8 * gib); }},
    {"delete", [](Administrator& admin) { return admin.delete_volume(unused_volume_id); }},
    {"move", [](Administrator& admin) { return admin.move_volume(1, Slot::b); }},
    {"drain", [](Administrator& admin) { return admin.drain_controller(Slot::a); }},
    {"add a host with a secret", [](Administrator& admin) {
       return admin.submit_edit("add a host", [](wire::ArrayConfig& config) {
         RETURN_IF_ERROR(add_host(config, {.name = "db", .iqn = "iqn.2025-01.example:db"}));
         return set_host_chap(config, "db", {.user = "db", .secret = "0123456789ab"}, {});
       });
     }}};

// Submits `change` after transaction number `commit_count` of the operation. Returns false if the
// level had changed earlier.
bool race_config_change(bool rolls_back, ConfigChange change, uint64_t commit_count) {
  FormatScenario scenario(/*seed=*/commit_count, /*has_batteries=*/commit_count % 3 == 0);
  Administrator& administrator = scenario.administrator;
  if (rolls_back) {
    EXPECT_OK(scenario.complete_command(administrator.start_activation()));
  }
  scenario.workload.start_burst(20);
  rolls_back ? administrator.start_rollback() : administrator.start_activation();
  if (!scenario.run_commits(commit_count)) {
    return false;
  }
  EXPECT_OK(administrator.wait_for_result(change(administrator)));
  EXPECT_OK(scenario.complete_command(administrator.rejoin_controllers()));
  EXPECT_EQ(scenario.get_format_level(), rolls_back ? 2 : 3);
  EXPECT_OK(scenario.workload.stop_and_verify());
  return !testing::Test::HasFailure();
}

TEST(FormatChange, CompletesBesideEachConfigurationChangeAtEachTransaction) {
  for (const bool rolls_back : {false, true}) {
    for (const auto& [name, change] : config_changes) {
      uint64_t commit_count = 1;
      while (race_config_change(rolls_back, change, commit_count)) {
        ++commit_count;
      }
      ASSERT_FALSE(HasFailure()) << fmt::format("rolls_back={} change='{}' commit_count={}",
                                                rolls_back, name, commit_count);
    }
  }
}

TEST(FormatChange, RollbackCompletesBesideContinuousVolumeCreation) {
  constexpr int max_creation_count = 200;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    FormatScenario scenario(seed, /*has_batteries=*/seed % 2 == 0);
    Administrator& administrator = scenario.administrator;
    ASSERT_OK(scenario.complete_command(administrator.start_activation()));
    ASSERT_OK(administrator.wait_for_result(administrator.start_rollback()));
    ASSERT_OK(scenario.array.wait_until([&] {
      return scenario.a.get_agent()->get_firmware_report().format_ready_attempt() != 0 &&
             scenario.b.get_agent()->get_firmware_report().format_ready_attempt() != 0;
    }));
    for (int count = 0; count < max_creation_count && scenario.get_format_level() == 3; ++count) {
      ASSERT_OK(
          administrator.wait_for_result(administrator.create_volume({.size_bytes = page_bytes})));
    }
    EXPECT_EQ(scenario.get_format_level(), 2);
    ASSERT_OK(scenario.array.wait_until_settled());
    ASSERT_OK(scenario.workload.stop_and_verify());
  }
}

TEST(FormatChange, TransactionWithAnUnbootableResultIsRefused) {
  FormatScenario scenario;
  Administrator& administrator = scenario.administrator;
  ASSERT_OK(scenario.complete_command(administrator.start_activation()));
  const Status status = administrator.wait_for_result(
      administrator.submit_edit("lower the level at once", [](wire::ArrayConfig& config) {
        config.set_format_level(2);
        return convert_volumes_to_level(config, simulated_drive_bytes, 2);
      }));
  EXPECT_TRUE(absl::IsInvalidArgument(status)) << status;
  EXPECT_EQ(scenario.get_format_level(), 3);
  EXPECT_OK(scenario.verify_and_heal());
}

TEST(FormatChange, StoreWithAHomeMapAtLevel2IsRepairedEvenByAnIneligibleController) {
  FormatScenario scenario;
  ASSERT_OK(scenario.run_under_load(100ms));
  scenario.b.kill();
  scenario.a.replace_with_spare(make_image(level_3_version));
  EnclosureNode& enclosure = scenario.array.get_enclosure();
  enclosure.kill();
  RecoveryRecord record = get_recovery_record(scenario.array, 1);
  record.has_home_map = true;
  enclosure.get_media().state.table.reservations.at(1).value = encode_recovery_record(record);

  enclosure.start();
  scenario.a.start();
  ASSERT_OK(scenario.array.wait_until(
      [&] { return get_recovery_record(scenario.array, 1).get_format_level() < 3; }));
  scenario.array.heal();
  ASSERT_OK(scenario.array.wait_until_settled());
  EXPECT_OK(scenario.workload.stop_and_verify());
}

TEST(FormatChange, DowngradePausedAtLowerFormatSurvivesAPowerLoss) {
  FormatScenario scenario;
  Administrator& administrator = scenario.administrator;
  ASSERT_OK(scenario.complete_command(administrator.start_activation()));
  ASSERT_OK(scenario.wait_for_power_loss_protection());
  ASSERT_OK(administrator.wait_for_result(
      administrator.start_upgrade(factory_version, {.pause_step = State::LOWER_FORMAT})));
  ASSERT_OK(scenario.run_under_load(1s));
  EXPECT_TRUE(get_recovery_record(scenario.array, 1).has_home_map);
  scenario.expect_write_survives_power_loss();
}

TEST(FormatChange, PauseAfterAnyTransactionOfARollbackRestoresTheJournal) {
  for (uint64_t commit_count = 1; !HasFailure(); ++commit_count) {
    SCOPED_TRACE(fmt::format("commit_count={}", commit_count));
    FormatScenario scenario(/*seed=*/commit_count);
    Administrator& administrator = scenario.administrator;
    ASSERT_OK(scenario.complete_command(administrator.start_activation()));
    scenario.workload.start_burst(50);
    // The other controller may not know of the rollback yet, and would then refuse the pause.
    administrator.select_controller(to_slot(commit_count % 2));
    administrator.start_rollback();
    scenario.run_commits(commit_count);
    ASSERT_OK(administrator.wait_for_result(administrator.pause_upgrade()));
    administrator.select_controller(std::nullopt);
    if (scenario.get_format_level() == 2) {
      break;
    }
    ASSERT_OK(scenario.wait_for_power_loss_protection());
    scenario.expect_write_survives_power_loss();
    ASSERT_OK(scenario.complete_command(administrator.resume_upgrade()));
    EXPECT_TRUE(scenario.do_both_run(factory_version));
    EXPECT_OK(scenario.verify_and_heal());
  }
}

TEST(FormatChange, BlockedRollbackSurvivesAPowerLoss) {
  FormatScenario scenario;
  ASSERT_OK(scenario.start_blocked_rollback());
  scenario.expect_write_survives_power_loss();
}

// `set_fault` starts or ends a fault that keeps the level from falling.
void expect_stalled_rollback_keeps_the_journal(void (*set_fault)(FormatScenario&, bool)) {
  for (const bool loses_power : {true, false}) {
    FormatScenario scenario;
    Administrator& administrator = scenario.administrator;
    ASSERT_OK(scenario.complete_command(administrator.start_activation()));
    scenario.workload.stop();
    set_fault(scenario, true);
    ASSERT_OK(administrator.wait_for_result(administrator.start_rollback()));
    ASSERT_OK(scenario.array.run_for(20s));
    ASSERT_OK(scenario.wait_for_power_loss_protection());
    if (loses_power) {
      scenario.expect_write_survives_power_loss();
      continue;
    }
    set_fault(scenario, false);
    ASSERT_OK(
        scenario.array.poll_until([&] { return scenario.do_both_run(factory_version); }, 60s));
    EXPECT_OK(scenario.verify_and_heal());
  }
}

TEST(FormatChange, RollbackWithAFullFirmwareDirectoryKeepsTheJournal) {
  expect_stalled_rollback_keeps_the_journal([](FormatScenario& scenario, bool is_active) {
    scenario.b.get_firmware().directive_error =
        is_active ? absl::ResourceExhaustedError("no space") : Status();
  });
}

TEST(FormatChange, RollbackWithFailingLabelWritesRestoresTheJournal) {
  expect_stalled_rollback_keeps_the_journal([](FormatScenario& scenario, bool is_active) {
    scenario.array.get_enclosure().get_storage_faults().fails_last_label = is_active;
  });
}

// A record for a failed drive holds the checkpoint, so only the journal can protect it.
void expect_write_for_failed_drive_survives(bool is_paused, const char* version) {
  SCOPED_TRACE(fmt::format("is_paused={} version={}", is_paused, version));
  FormatScenario scenario(/*seed=*/1, /*has_batteries=*/false, version);
  SimulatedArray& array = scenario.array;
  Administrator& administrator = scenario.administrator;
  ASSERT_OK(scenario.complete_command(administrator.start_activation()));
  ASSERT_OK(scenario.wait_for_power_loss_protection());
  ASSERT_OK(scenario.workload.stop_and_verify());
  const BlockAddress address{.volume_id = 2};
  const uint32_t drive_index = HomeFaults(array).locate_page(address).drive_index;
  StorageFaults& faults = array.get_enclosure().get_storage_faults();
  faults.fails_last_label = true;
  ASSERT_OK(administrator.wait_for_result(administrator.start_rollback()));
  ASSERT_OK(array.wait_until([&] {
    return scenario.a.get_agent()->get_firmware_report().format_ready_attempt() != 0 &&
           scenario.b.get_agent()->get_firmware_report().format_ready_attempt() != 0;
  }));

  faults.failed_drive_index = drive_index;
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.write_block(address));
  if (is_paused) {
    ASSERT_OK(administrator.wait_for_result(administrator.pause_upgrade()));
  }
  ASSERT_OK(array.run_for(5s));
  ASSERT_EQ(scenario.get_format_level(), 3);
  scenario.a.cut_power();
  scenario.b.cut_power();
  ASSERT_OK(array.run_for(1s));  // A pending commit of level 2 expires in the enclosure.
  ASSERT_EQ(scenario.get_format_level(), 3);
  array.heal();
  ASSERT_OK(array.wait_until([&] { return array.is_redundant(); }, 10s));
  EXPECT_EQ(array.read_block(address).value(), contents);
}

TEST(FormatChange, WriteForAFailedDriveAfterTheAnnouncementSurvivesAPowerLoss) {
  expect_write_for_failed_drive_survives(/*is_paused=*/false, level_3_version);
  expect_write_for_failed_drive_survives(/*is_paused=*/true, level_3_version);
  expect_write_for_failed_drive_survives(/*is_paused=*/true, protocol_4_version);
}

// The power fails during the rollback's second attempt.
TEST(KnownIssue, RollbackBelowMirrorProtocol5EndsTheJournalBeforeTheLevelFalls) {
  EXPECT_FATAL_FAILURE(
      expect_write_for_failed_drive_survives(/*is_paused=*/false, protocol_4_version),
      "is_redundant");
}

TEST(FormatChange, CacheThatBecomesUnsavableAfterTheAnnouncementRestoresTheJournal) {
  for (uint64_t commit_count = 0; !HasFailure(); ++commit_count) {
    SCOPED_TRACE(fmt::format("commit_count={}", commit_count));
    FormatScenario scenario;
    SimulatedArray& array = scenario.array;
    ASSERT_OK(scenario.complete_command(scenario.administrator.start_activation()));
    scenario.workload.stop();
    scenario.administrator.start_rollback();
    ASSERT_OK(array.wait_until(
        [&] { return array.get_stored_config().upgrade().pending_format_level() != 0; }));
    scenario.run_commits(commit_count);
    scenario.b.can_save_cache = false;
    ASSERT_OK(array.run_for(3s));
    if (scenario.get_format_level() == 2) {
      EXPECT_GT(commit_count, 0);
      break;
    }
    ASSERT_OK(scenario.wait_for_power_loss_protection());
    scenario.expect_write_survives_power_loss();
  }
}

// A new pool needs every drive, so the journal could not return beside a dead one.
TEST(FormatChange, RollbackKeepsThePoolUntilTheLevelFalls) {
  FormatScenario scenario;
  ASSERT_OK(scenario.complete_command(scenario.administrator.start_activation()));
  ASSERT_OK(scenario.wait_for_power_loss_protection());
  scenario.administrator.start_rollback();
  while (scenario.get_format_level() == 3 && !HasFailure()) {
    EXPECT_TRUE(scenario.array.get_stored_config().has_journal_pool());
    scenario.run_commits(1);
  }
  EXPECT_FALSE(scenario.array.get_stored_config().has_journal_pool());
  EXPECT_OK(scenario.verify_and_heal());
}

TEST(FormatChange, RollbackResumedWithAFeatureInUseSurvivesAPowerLoss) {
  FormatScenario scenario;
  Administrator& administrator = scenario.administrator;
  ASSERT_OK(scenario.start_blocked_rollback());
  ASSERT_OK(administrator.wait_for_result(administrator.pause_upgrade()));
  scenario.array.heal();
  ASSERT_OK(administrator.wait_for_result(
      administrator.submit_edit("map a volume at LUN 9", [](wire::ArrayConfig& config) {
        RETURN_IF_ERROR(add_host(config, {.name = "db", .iqn = "iqn.2025-01.example:db"}));
        return map_volume_at_lun(config, "db", get_volume_name(1), 9);
      })));
  ASSERT_OK(administrator.wait_for_result(administrator.resume_upgrade()));
  ASSERT_OK(scenario.array.run_for(1s));
  scenario.expect_write_survives_power_loss();
}

TEST(FormatChange, WithdrawnRollbackKeepsTheDataOfAVolumeCreatedDuringIt) {
  constexpr VolumeId new_volume_id = unused_volume_id + 1;
  FormatScenario scenario;
  Administrator& administrator = scenario.administrator;
  ASSERT_OK(scenario.start_blocked_rollback());
  // In `solo`, writes go to the home extents and advance no checkpoint.
  ASSERT_OK(administrator.wait_for_result(administrator.drain_controller(Slot::b)));
  ASSERT_OK(administrator.wait_for_result(administrator.create_volume({.size_bytes = 32 * kib})));
  ASSERT_OK(scenario.array.run_for(200ms));
  ASSERT_OK(scenario.array.write_block({.volume_id = new_volume_id}));
  ASSERT_OK(administrator.wait_for_result(administrator.pause_upgrade()));
  scenario.array.heal();
  ASSERT_OK(administrator.wait_for_result(administrator.rejoin_controllers()));
  const uint32_t boot_count = scenario.a.get_boot_count();

  ASSERT_OK(scenario.complete_command(administrator.start_upgrade(level_3_version)));

  EXPECT_EQ(scenario.a.get_boot_count(), boot_count);
  EXPECT_FALSE(scenario.array.get_stored_config().upgrade().on_trial());
  EXPECT_TRUE(get_recovery_record(scenario.array, new_volume_id).has_home_map);
  ASSERT_OK(scenario.workload.stop_and_verify());
  ASSERT_OK(scenario.complete_command(administrator.start_rollback()));
  EXPECT_TRUE(scenario.do_both_run(factory_version));
  EXPECT_OK(scenario.workload.stop_and_verify());
}

}  // namespace
}  // namespace dyad::sim
