#include <random>

#include "support/status_assertions.h"
#include "unit/controller/management/upgrade/fake_array.h"

namespace dyad::upgrade {
namespace {

// Release N reads format levels, and speaks mirror protocols, N - 1 and N.
wire::FirmwareImage make_release(uint32_t number) {
  return make_manifest(fmt::format("v{}", number), std::max(number - 1, 1U), number);
}

::testing::AssertionResult check_contains(std::string_view text, std::string_view expected) {
  return ::testing::AssertionResult(text.find(expected) != std::string_view::npos) << text;
}

::testing::AssertionResult check_refused(const Status& status, std::string_view cause) {
  return check_contains(status.code() == StatusCode::kFailedPrecondition ? get_message(status) : "",
                        cause);
}

std::string describe_status(FakeArray& array) {
  const UpgradeStatus status = array.get_status();
  std::string text =
      fmt::format("{} {}: {}", to_string(status.phase), get_step_name(status.step), status.failure);
  for (const Obstacle& obstacle : status.obstacles) {
    text += obstacle.cause;
  }
  return text;
}

// Waits for the array to become idle on `expected_versions`, with no disruptive restart.
::testing::AssertionResult wait_for_versions(FakeArray& array, std::string_view expected_versions) {
  const bool idle = array.run_until_idle();
  const size_t disruptive_count = array.get_counters().disruptive_restart_count;
  return ::testing::AssertionResult(idle && disruptive_count == 0 &&
                                    array.get_versions() == expected_versions)
         << array.get_versions() << ", disruptive_count=" << disruptive_count << ", "
         << describe_status(array);
}

::testing::AssertionResult check_blocked(FakeArray& array, std::string_view expected_status) {
  array.run_for(30s);
  return check_contains(describe_status(array), expected_status);
}

class AgentTest : public ::testing::Test {
 protected:
  void upgrade_to_v2() {
    ASSERT_OK(array_.start_upgrade(make_release(2)));
    ASSERT_TRUE(wait_for_versions(array_, "v2 v2"));
  }

  void activate_v2() {
    upgrade_to_v2();
    ASSERT_OK(array_.start_activation());
    ASSERT_TRUE(array_.run_until_idle());
    ASSERT_EQ(array_.get_config().format_level(), 2);
  }

  size_t get_restart_count() const { return array_.get_counters().restart_count; }

  FakeArray array_{make_release(1)};
  FakeArray::Faults& faults_ = array_.get_faults();
};

TEST_F(AgentTest, UpgradeRestartsEachControllerOnceAndMovesEachVolumeTwice) {
  upgrade_to_v2();
  EXPECT_EQ(get_restart_count(), 2);
  EXPECT_EQ(array_.get_counters().handover_count, 2 * FakeArray::volume_count);
  EXPECT_EQ(array_.get_status().phase, Phase::complete);
  EXPECT_EQ(array_.get_config().format_level(), 1);
}

TEST_F(AgentTest, RepeatsUpgradeAndRollback) {
  EXPECT_TRUE(check_refused(array_.start_rollback(), "no upgrade to roll back"));
  for (int cycle = 0; cycle < 5; ++cycle) {
    upgrade_to_v2();
    ASSERT_OK(array_.start_rollback());
    ASSERT_TRUE(wait_for_versions(array_, "v1 v1"));
    EXPECT_EQ(array_.get_status().phase, Phase::rolled_back);
  }
}

TEST_F(AgentTest, RepeatedCommandsRestartNothing) {
  ASSERT_OK(array_.start_upgrade(make_release(1)));
  ASSERT_OK(array_.start_upgrade(make_release(2)));
  ASSERT_TRUE(array_.run_until([&] { return !array_.is_running(Slot::a); }));
  upgrade_to_v2();
  upgrade_to_v2();
  EXPECT_EQ(get_restart_count(), 2);
  for (int repetition = 0; repetition < 2; ++repetition) {
    ASSERT_OK(array_.start_rollback());
    ASSERT_TRUE(wait_for_versions(array_, "v1 v1"));
  }
  EXPECT_EQ(get_restart_count(), 4);
}

TEST_F(AgentTest, RollsOneControllerAtATime) {
  ASSERT_OK(array_.start_upgrade(make_release(2), {.slot = Slot::b}));
  ASSERT_TRUE(wait_for_versions(array_, "v1 v2"));
  EXPECT_EQ(array_.get_status().phase, Phase::mixed);
  EXPECT_TRUE(check_refused(array_.start_activation(), "same firmware"));
  EXPECT_TRUE(check_refused(array_.start_upgrade(make_manifest("v1.1")), "v1 and v2"));
  upgrade_to_v2();
  ASSERT_OK(array_.start_rollback({.slot = Slot::b}));
  ASSERT_TRUE(wait_for_versions(array_, "v2 v1"));
  ASSERT_OK(array_.start_rollback());
  ASSERT_TRUE(wait_for_versions(array_, "v1 v1"));
  EXPECT_EQ(get_restart_count(), 4);
}

TEST_F(AgentTest, RefusesUnusableImageBeforeAnythingMoves) {
  EXPECT_FALSE(array_.stage_image("corrupt image").ok());
  EXPECT_TRUE(check_refused(array_.start_upgrade(make_release(3)), "too new"));
  EXPECT_TRUE(check_refused(array_.start_upgrade(make_manifest("v0", 0, 0)), "too old"));
  wire::FirmwareImage image = make_release(2);
  image.set_min_mirror_protocol(2);
  EXPECT_TRUE(check_refused(array_.start_upgrade(image), "mirror protocols"));
  EXPECT_TRUE(check_blocked(array_, "none idle"));
  EXPECT_EQ(array_.get_counters().handover_count, 0);
}

TEST_F(AgentTest, RefusesToStartWithoutPartner) {
  array_.kill_machine(Slot::b);
  EXPECT_TRUE(check_refused(array_.start_upgrade(make_release(2)), "controller b is offline"));
}

TEST_F(AgentTest, PrecheckNamesHostThatWouldLoseItsLastPath) {
  faults_.cut_host_paths = {{Slot::a, 2}};
  ASSERT_OK(array_.start_upgrade(make_release(2)));
  EXPECT_TRUE(check_blocked(array_, "precheck: host db2 would lose its last path"));
  EXPECT_EQ(array_.get_counters().handover_count, 0);
  EXPECT_EQ(array_.get_agent().check_upgrade("v2", {})->at(0).code, "last_host_path");
  EXPECT_TRUE(array_.get_agent().check_upgrade("v2", Slot::a)->empty());
  faults_.cut_host_paths.clear();
  EXPECT_TRUE(wait_for_versions(array_, "v2 v2"));
}

TEST_F(AgentTest, CheckFollowsTheRecentLoad) {
  for (const auto& [load_percent, obstacle_count] : {std::pair{33, 0U}, {43, 1U}, {33, 0U}}) {
    for (int count = 0; count < 200; ++count) {
      faults_.busy_time += load_percent * 1ms;
      array_.run_for(100ms);
    }
    EXPECT_EQ(array_.get_agent().check_upgrade("v1", {})->size(), obstacle_count) << load_percent;
  }
}

TEST_F(AgentTest, WaitsForHostToReconnectUnlessItLeavesBothControllers) {
  ASSERT_OK(array_.start_upgrade(make_release(2)));
  ASSERT_TRUE(array_.run_until([&] { return !array_.is_running(Slot::a); }));
  faults_.cut_host_paths = {{Slot::a, 1}};
  EXPECT_TRUE(check_blocked(array_, "host db1 has not reconnected to controller a"));
  EXPECT_EQ(array_.get_versions(), "v2 v1");
  faults_.cut_host_paths.insert({Slot::b, 1});
  EXPECT_TRUE(wait_for_versions(array_, "v2 v2"));
}

TEST_F(AgentTest, ChecksGatesAgainBeforeRestart) {
  ASSERT_OK(array_.start_upgrade(make_release(2), {.pause_step = State::RESTART}));
  ASSERT_TRUE(check_blocked(array_, "upgrading restart"));
  array_.kill_machine(Slot::b);
  ASSERT_OK(array_.resume_operation());
  EXPECT_TRUE(check_blocked(array_, "precheck: controller b is offline"));
  EXPECT_EQ(get_restart_count(), 0);
  array_.start_machine(Slot::b);
  EXPECT_TRUE(wait_for_versions(array_, "v2 v2"));
}

TEST_F(AgentTest, UnappliedConfigurationChangeDelaysRestartWithoutCancellingIt) {
  ASSERT_OK(array_.start_upgrade(make_release(2), {.pause_step = State::RESTART}));
  ASSERT_TRUE(check_blocked(array_, "upgrading restart"));
  array_.get_faults().has_unapplied_generation = true;
  ASSERT_OK(array_.resume_operation());
  array_.run_for(5s);
  EXPECT_EQ(array_.get_status().step, State::RESTART);
  EXPECT_EQ(get_restart_count(), 0);
  array_.get_faults().has_unapplied_generation = false;
  EXPECT_TRUE(wait_for_versions(array_, "v2 v2"));
}

TEST_F(AgentTest, RollsBackDefectiveImageAndRetriesOnCommand) {
  for (const Slot slot : all_slots) {
    for (const Defect defect :
         {Defect::crashes_at_boot, Defect::crashes_under_load, Defect::never_rejoins}) {
      faults_.defects = {{{slot, "v2"}, defect}};
      ASSERT_OK(array_.start_upgrade(make_release(2)));
      ASSERT_TRUE(wait_for_versions(array_, "v1 v1"));
      EXPECT_TRUE(check_blocked(
          array_, fmt::format("rolled-back idle: firmware v2 on controller {} {}", to_string(slot),
                              defect == Defect::never_rejoins ? "did not rejoin" : "crashed")));
    }
  }
  faults_.defects.clear();
  upgrade_to_v2();
  EXPECT_EQ(array_.get_status().failure, "");
}

TEST_F(AgentTest, CrashRollsBackOnlyDuringTrial) {
  for (const auto& [uptime, expected_versions] : {std::pair{29min, "v1 v1"}, {31min, "v2 v2"}}) {
    upgrade_to_v2();
    array_.run_for(uptime);
    array_.exit_controller(Slot::b, supervisor::ExitKind::failure);
    EXPECT_TRUE(wait_for_versions(array_, expected_versions));
  }
  EXPECT_EQ(get_restart_count(), 5);
}

TEST_F(AgentTest, RollbackAfterActivationLowersLevelBeforeAnyRestart) {
  activate_v2();
  faults_.uses_level_2_feature = true;
  EXPECT_TRUE(check_refused(array_.start_rollback(), "snapshots are in use"));
  faults_ = {.holds_level_2_data = true};
  ASSERT_OK(array_.start_rollback());
  EXPECT_TRUE(check_blocked(array_, "lower-format: controller a is not ready for format level 1"));
  EXPECT_EQ(array_.get_config().format_level(), 2);
  EXPECT_EQ(get_restart_count(), 2);
  faults_ = {};
  EXPECT_TRUE(wait_for_versions(array_, "v1 v1"));
  EXPECT_EQ(array_.get_config().format_level(), 1);
}

TEST_F(AgentTest, StartDowngradesAndRollbackReversesThat) {
  activate_v2();
  ASSERT_OK(array_.start_upgrade(make_release(1)));
  ASSERT_TRUE(wait_for_versions(array_, "v1 v1"));
  ASSERT_OK(array_.start_rollback());
  EXPECT_TRUE(wait_for_versions(array_, "v2 v2"));
}

TEST_F(AgentTest, SpareWithAnyFirmwareConverges) {
  array_.replace_machine(Slot::a, make_release(2));
  ASSERT_TRUE(wait_for_versions(array_, "v1 v1"));
  activate_v2();
  wire::FirmwareImage other_mirror_protocol = make_release(3);
  other_mirror_protocol.set_min_mirror_protocol(3);
  for (const auto& image :
       {make_release(1), make_release(3), make_release(4), other_mirror_protocol}) {
    for (const Slot slot : all_slots) {
      array_.replace_machine(slot, image);
      ASSERT_TRUE(wait_for_versions(array_, "v2 v2")) << image.version();
    }
  }
  ASSERT_OK(array_.start_rollback());
  EXPECT_TRUE(wait_for_versions(array_, "v1 v1"));
}

TEST_F(AgentTest, SpareBootsFailingImageABoundedNumberOfTimes) {
  faults_.defects = {{{Slot::b, "v1"}, Defect::crashes_at_boot}};
  array_.replace_machine(Slot::b, make_release(2));
  EXPECT_TRUE(check_blocked(array_, "failed idle: firmware v1 on controller b crashed"));
  EXPECT_EQ(get_restart_count(), 3);
  faults_ = {};
  ASSERT_OK(array_.resume_operation());
  EXPECT_TRUE(wait_for_versions(array_, "v1 v1"));
}

TEST_F(AgentTest, SpareFetchesUntrustedImageABoundedNumberOfTimes) {
  array_.replace_machine(Slot::b, make_release(2));
  MemoryFirmware& firmware = array_.get_firmware(Slot::b);
  firmware.store_error = make_input_error("untrusted");
  EXPECT_TRUE(check_blocked(array_, "controller b has not fetched firmware v1: untrusted"));
  EXPECT_EQ(firmware.store_count, 3);
  firmware.store_error = {};
  ASSERT_OK(array_.resume_operation());
  EXPECT_TRUE(wait_for_versions(array_, "v1 v1"));
}

TEST_F(AgentTest, AbortsUpgradeWhoseOnlyImageCopyIsReplaced) {
  array_.get_firmware(Slot::b).store_error = make_input_error("disk full");
  ASSERT_OK(array_.start_upgrade(make_release(2)));
  array_.replace_machine(Slot::a, make_release(4));
  EXPECT_TRUE(wait_for_versions(array_, "v1 v1"));
  EXPECT_TRUE(check_contains(array_.get_status().failure, "v2 is no longer stored"));
}

TEST_F(AgentTest, AdoptsFirmwareOfTwoReplacements) {
  array_.replace_machine(Slot::a, make_release(2));
  array_.replace_machine(Slot::b, make_release(2));
  EXPECT_TRUE(wait_for_versions(array_, "v2 v2"));
}

TEST_F(AgentTest, IdleAgentsPollOnceASecond) {
  upgrade_to_v2();
  array_.run_for(10s);
  const size_t view_count = array_.get_counters().view_count;
  array_.run_for(100s);
  EXPECT_LE(array_.get_counters().view_count - view_count, 2 * 100);
}

enum class Fault : uint8_t { none, kill_a, kill_b, kill_both, replace_a, replace_b };
constexpr std::array all_faults{Fault::none,      Fault::kill_a,    Fault::kill_b,
                                Fault::kill_both, Fault::replace_a, Fault::replace_b};

void inject_fault(FakeArray& array, Fault fault, Duration downtime) {
  if (fault == Fault::kill_a || fault == Fault::kill_both) {
    array.kill_machine(Slot::a);
  }
  if (fault == Fault::kill_b || fault == Fault::kill_both) {
    array.kill_machine(Slot::b);
  }
  if (fault == Fault::replace_a || fault == Fault::replace_b) {
    array.replace_machine(fault == Fault::replace_a ? Slot::a : Slot::b,
                          make_release(fault == Fault::replace_a ? 2 : 1));
  }
  array.run_for(fault == Fault::none ? 0s : downtime);
  array.start_machine(Slot::a);
  array.start_machine(Slot::b);
}

// Starts an upgrade, and returns its steps up to the one at `last_index` or its end.
std::vector<Step> run_upgrade_steps(FakeArray& array, size_t last_index) {
  EXPECT_OK(array.start_upgrade(make_release(2)));
  std::vector<Step> steps{State::STAGE};
  EXPECT_TRUE(array.run_until([&] {
    if (array.get_config().upgrade().step() != steps.back()) {
      steps.push_back(array.get_config().upgrade().step());
    }
    return steps.size() > last_index || steps.back() == State::IDLE;
  }));
  return steps;
}

std::vector<Step> list_upgrade_steps() {
  FakeArray array(make_release(1));
  return run_upgrade_steps(array, SIZE_MAX);
}

TEST(UpgradeSteps, RunInOrder) {
  std::string names;
  for (const Step step : list_upgrade_steps()) {
    names += fmt::format("{} ", get_step_name(step));
  }
  EXPECT_EQ(names,
            "stage precheck evacuate restart rejoin restore-paths "
            "precheck evacuate restart rejoin restore-paths rebalance idle ");
}

TEST(UpgradeSteps, FinishOrRollBackAfterAnyFaultAtAnyStep) {
  const size_t step_count = list_upgrade_steps().size();
  uint64_t seed = 0;
  for (size_t step_index = 0; step_index < step_count; ++step_index) {
    for (const Fault fault : all_faults) {
      for (const bool rolls_back : {false, true}) {
        FakeArray array(make_release(1), ++seed);
        run_upgrade_steps(array, step_index);
        inject_fault(array, fault, 200ms);
        while (rolls_back && array.start_rollback().code() == StatusCode::kUnknown) {
          array.run_for(10ms);
        }
        EXPECT_TRUE(wait_for_versions(array, rolls_back ? "v1 v1" : "v2 v2"))
            << "step_index=" << step_index << " fault=" << static_cast<int>(fault);
      }
    }
  }
}

TEST(UpgradeSteps, PauseAndResumeAtAnyStep) {
  const size_t step_count = list_upgrade_steps().size();
  for (size_t step_index = 0; step_index + 1 < step_count; ++step_index) {
    FakeArray array(make_release(1));
    run_upgrade_steps(array, step_index);
    ASSERT_OK(array.pause_operation());
    const Step paused_step = array.get_status().step;
    array.run_for(10s);
    EXPECT_EQ(array.get_status().step, paused_step);
    ASSERT_OK(array.resume_operation());
    EXPECT_TRUE(wait_for_versions(array, "v2 v2")) << step_index;
  }
}

// A refusal is a valid outcome of a random command.
Status run_random_action(FakeArray& array, std::mt19937& random) {
  const RollOptions options{.slot = random() % 3 == 0 ? std::optional(to_slot(random() % 2))
                                                      : std::nullopt};
  switch (random() % 8) {
    case 0:
    case 1:
      return array.start_upgrade(make_release(2), options);
    case 2:
      return array.start_upgrade(make_manifest(random() % 2 == 0 ? "v1" : "v1.1"), options);
    case 3:
      return array.start_rollback(options);
    case 4:
      return array.start_activation();
    case 5:
      return array.pause_operation();
    case 6:
      return array.resume_operation();
    default:
      const Fault fault = all_faults[random() % all_faults.size()];
      inject_fault(array, fault, random() % 300 * 1ms);
      return {};
  }
}

TEST(UpgradeSteps, ConvergeAfterRandomCommandsAndFaults) {
  for (uint32_t seed = 1; seed <= 100; ++seed) {
    FakeArray array(make_release(1), seed);
    std::mt19937 random(seed);
    for (int action_count = 0; action_count < 30; ++action_count) {
      run_random_action(array, random).IgnoreError();
      array.run_for((1U << (random() % 13)) * 1ms);
    }
    while (!array.resume_operation().ok()) {
      array.run_for(100ms);
    }
    ASSERT_TRUE(array.run_until_idle()) << "seed=" << seed << " " << describe_status(array);
    const auto& assigned_ids = array.get_config().upgrade().assigned_image_ids();
    ASSERT_TRUE(wait_for_versions(array, assigned_ids[0] + " " + assigned_ids[1]))
        << "seed=" << seed;
  }
}

}  // namespace
}  // namespace dyad::upgrade
