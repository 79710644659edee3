// Every fault at every step of an upgrade, an activation from format level 1 and a rollback.
// SimulatedArray enforces the pause limits: 1 s, or 2 s after a fault. An operation never depends
// on the client that started it, so the case without a fault also covers the loss of the CLI.
#include <set>

#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

using upgrade::State;
using upgrade::Step;

constexpr const char* new_version = "1.1.0";

// Each begins where the one before it ends.
enum class Operation : uint8_t { upgrade, activation, rollback };
constexpr std::array all_operations{Operation::upgrade, Operation::activation, Operation::rollback};

enum class Victim : uint8_t { none, a, b, both, enclosure };
constexpr std::array all_victims{Victim::none, Victim::a, Victim::b, Victim::both,
                                 Victim::enclosure};

struct UpgradeScenario : Scenario {
  explicit UpgradeScenario(uint64_t seed) : Scenario({.seed = seed, .format_level = 1}) {}

  CommandResult send_command(Operation operation) {
    if (operation == Operation::upgrade) {
      return administrator.start_upgrade(new_version);
    }
    return operation == Operation::activation ? administrator.start_activation()
                                              : administrator.start_rollback();
  }

  // Repeats the command until a controller has stored it.
  Status start_operation(Operation operation) {
    Status status = administrator.wait_for_result(send_command(operation));
    for (int attempt = 0; attempt < 100 && !status.ok(); ++attempt) {
      RETURN_IF_ERROR(array.run_for(10ms));
      status = administrator.wait_for_result(send_command(operation));
    }
    return status;
  }

  // The load includes writes of zeros to parts of pages, so an activation leaves pattern records.
  Status complete_operation(Operation operation) {
    RETURN_IF_ERROR(start_operation(operation));
    RETURN_IF_ERROR(array.wait_until_settled());
    return run_under_load(100ms);
  }

  // Runs `operation` until the drives hold its step number `step_count`. Returns the steps so far.
  StatusOr<std::vector<Step>> run_to_step(Operation operation, size_t step_count) {
    for (const Operation earlier_operation : all_operations) {
      RETURN_IF_ERROR(earlier_operation < operation ? complete_operation(earlier_operation)
                                                    : Status());
    }
    send_command(operation);
    std::vector<Step> steps;
    std::string config_bytes;
    const auto record_step = [&] {
      if (const std::string& bytes = array.get_reservation(system_volume_id).value;
          bytes != config_bytes) {
        config_bytes = bytes;
        const Step step = array.get_stored_config().upgrade().step();
        if (step != (steps.empty() ? State::IDLE : steps.back())) {
          steps.push_back(step);
          workload.start_burst(30);
        }
      }
      return !steps.empty() && (steps.size() == step_count || steps.back() == State::IDLE);
    };
    RETURN_IF_ERROR(array.wait_until(record_step, 60s));
    return steps;
  }

  bool do_all_run(const std::string& version) {
    return do_both_run(version) &&
           array.get_enclosure().get_firmware().get_image().version() == version;
  }

  void kill_victim(Victim victim) {
    if (victim == Victim::a || victim == Victim::both) {
      a.kill();
    }
    if (victim == Victim::b || victim == Victim::both) {
      b.kill();
    }
    if (victim == Victim::enclosure) {
      array.get_enclosure().kill();
    }
  }
};

std::vector<Step> list_steps(Operation operation) {
  return UpgradeScenario(1).run_to_step(operation, SIZE_MAX).value();
}

struct MatrixCase {
  Operation operation;
  size_t step_count;
  Victim victim;
  bool rolls_back;
  uint64_t seed;
};

void run_case(const MatrixCase& test_case) {
  const auto [operation, step_count, victim, rolls_back, seed] = test_case;
  SCOPED_TRACE(fmt::format("operation={} step_count={} victim={} seed={}",
                           static_cast<int>(operation), step_count, static_cast<int>(victim),
                           seed));
  UpgradeScenario scenario(seed);
  ASSERT_OK(scenario.run_to_step(operation, step_count));
  if (victim != Victim::none) {
    scenario.kill_victim(victim);
    Random& random = scenario.array.get_simulation().get_random();
    ASSERT_OK(scenario.run_under_load(random.draw_duration(1ms, 500ms)));
    scenario.array.heal();
  }
  if (rolls_back) {
    ASSERT_OK(scenario.start_operation(Operation::rollback));
  }
  scenario.workload.start_burst(100);
  ASSERT_OK(scenario.array.wait_until_settled());
  EXPECT_OK(scenario.workload.stop_and_verify());

  const Operation last_operation = rolls_back ? Operation::rollback : operation;
  const wire::ArrayConfig config = scenario.array.get_stored_config();
  EXPECT_TRUE(
      scenario.do_all_run(last_operation == Operation::rollback ? factory_version : new_version));
  // A rollback keeps the level, so it depends on whether an interrupted activation had committed.
  if (operation != Operation::activation || !rolls_back) {
    EXPECT_EQ(config.format_level(), operation == Operation::upgrade ? 1 : offered_format_level);
  }
  EXPECT_TRUE(victim != Victim::none || config.takeover_count() == 0);
}

void run_matrix(bool rolls_back) {
  uint64_t seed = 0;
  for (const Operation operation : all_operations) {
    const size_t total_step_count = list_steps(operation).size();
    for (size_t step_count = 1; step_count <= total_step_count; ++step_count) {
      for (const Victim victim : all_victims) {
        run_case({operation, step_count, victim, rolls_back, ++seed});
        ASSERT_FALSE(testing::Test::HasFailure());
      }
    }
  }
}

TEST(UpgradeMatrix, CoversEveryStepOfTheStateMachine) {
  // Every simulated image reads every level, and no machine has dyad-portals. The agent's unit
  // tests cover the first step, and the system tests the second.
  std::set<Step> covered_steps{State::LOWER_FORMAT, State::RESTART_PORTALS};
  for (const Operation operation : all_operations) {
    const std::vector<Step> steps = list_steps(operation);
    covered_steps.insert(steps.begin(), steps.end());
  }
  EXPECT_EQ(covered_steps.size(), upgrade::all_steps.size());
}

TEST(UpgradeMatrix, OperationFinishesAfterAnyFaultAtAnyStep) { run_matrix(/*rolls_back=*/false); }

TEST(UpgradeMatrix, RollbackSucceedsAfterAnyFaultAtAnyStep) { run_matrix(/*rolls_back=*/true); }

TEST(UpgradeMatrix, DefectiveEnclosureRollsEveryComponentBack) {
  uint64_t seed = 0;
  for (const std::string_view suffix : enclosure_defect_suffixes) {
    SCOPED_TRACE(suffix);
    UpgradeScenario scenario(++seed);
    Administrator& administrator = scenario.administrator;
    ASSERT_OK(administrator.wait_for_result(
        administrator.start_upgrade(fmt::format("{}{}", new_version, suffix))));
    const auto get_failure = [&] { return scenario.array.get_stored_config().upgrade().failure(); };
    for (int round = 0; round < 200 && get_failure().empty(); ++round) {
      ASSERT_OK(scenario.run_under_load(100ms));
    }
    EXPECT_NE(get_failure().find("in the enclosure"), std::string::npos) << get_failure();
    ASSERT_OK(scenario.array.wait_until_settled());
    EXPECT_TRUE(scenario.do_all_run(factory_version));
    EXPECT_OK(scenario.workload.stop_and_verify());
  }
}

TEST(UpgradeMatrix, NoControllerRestartsUntilTheEnclosureHasStoredTheImage) {
  UpgradeScenario scenario(1);
  upgrade::MemoryFirmware& storage = scenario.array.get_enclosure().get_firmware().get_storage();
  storage.store_error = absl::ResourceExhaustedError("the disk is full");
  ASSERT_OK(scenario.start_operation(Operation::upgrade));
  ASSERT_OK(scenario.run_under_load(3s));
  const upgrade::UpgradeStatus status = scenario.a.get_agent()->get_status();
  EXPECT_EQ(status.step, State::STAGE);
  ASSERT_EQ(status.obstacles.size(), 1);
  EXPECT_EQ(status.obstacles[0].cause,
            "the enclosure has not stored firmware 1.1.0: the disk is full");
  EXPECT_EQ(storage.store_count, 6);  // Three from each controller.

  storage.store_error = {};
  ASSERT_OK(scenario.administrator.wait_for_result(scenario.administrator.resume_upgrade()));
  ASSERT_OK(scenario.array.wait_until_settled());
  EXPECT_TRUE(scenario.do_all_run(new_version));
}

}  // namespace
}  // namespace dyad::sim
