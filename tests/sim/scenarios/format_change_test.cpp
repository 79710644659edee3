// The activation of format level 3, beside configuration changes.
#include "common/config/host_edits.h"
#include "common/config/volume_edits.h"
#include "sim/array/journal_media.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

// The workload never uses this volume, so it can be deleted.
constexpr VolumeId unused_volume_id = 4;

ArrayOptions make_format_change_options(uint64_t seed, bool has_batteries) {
  ArrayOptions options{.seed = seed, .format_level = 2};
  options.volumes.assign(unused_volume_id, {.size_bytes = 32 * kib});
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.battery_backed = has_batteries;
  }
  return options;
}

// An array at level 2, whose firmware offers level 3.
struct FormatScenario : IdleScenario {
  explicit FormatScenario(uint64_t seed = 1, bool has_batteries = false)
      : IdleScenario(make_format_change_options(seed, has_batteries)) {
    workload.remove_volume(unused_volume_id);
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

// Submits `change` after transaction number `commit_count` of the activation. Returns false if the
// level had changed earlier.
bool race_config_change(ConfigChange change, uint64_t commit_count) {
  FormatScenario scenario(/*seed=*/commit_count, /*has_batteries=*/commit_count % 3 == 0);
  Administrator& administrator = scenario.administrator;
  scenario.workload.start_burst(20);
  administrator.start_activation();
  if (!scenario.run_commits(commit_count)) {
    return false;
  }
  EXPECT_OK(administrator.wait_for_result(change(administrator)));
  EXPECT_OK(scenario.complete_command(administrator.rejoin_controllers()));
  EXPECT_EQ(scenario.get_format_level(), 3);
  EXPECT_OK(scenario.workload.stop_and_verify());
  return !testing::Test::HasFailure();
}

TEST(FormatChange, CompletesBesideEachConfigurationChangeAtEachTransaction) {
  for (const auto& [name, change] : config_changes) {
    uint64_t commit_count = 1;
    while (race_config_change(change, commit_count)) {
      ++commit_count;
    }
    ASSERT_FALSE(HasFailure()) << fmt::format("change='{}' commit_count={}", name, commit_count);
  }
}

TEST(FormatChange, TransactionWithAnUnbootableResultIsRefused) {
  FormatScenario scenario;
  Administrator& administrator = scenario.administrator;
  ASSERT_OK(scenario.complete_command(administrator.start_activation()));
  const Status status = administrator.wait_for_result(
      administrator.submit_edit("lower the level at once", [](wire::ArrayConfig& config) {
        config.set_format_level(2);
        return Status();
      }));
  EXPECT_TRUE(absl::IsInvalidArgument(status)) << status;
  EXPECT_EQ(scenario.get_format_level(), 3);
  EXPECT_OK(scenario.verify_and_heal());
}

TEST(FormatChange, DowngradeToOutdatedFirmwareIsRefused) {
  FormatScenario scenario;
  EXPECT_ERROR(scenario.complete_command(scenario.administrator.start_upgrade(outdated_version)),
               "firmware 0.2.0 is too old");
  EXPECT_TRUE(scenario.do_both_run(factory_version));
}

}  // namespace
}  // namespace dyad::sim
