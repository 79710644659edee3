// Every fault and every change of the configuration after each transaction of a conversion, in both
// directions. SimulatedArray enforces the pause limits.
#include <ranges>

#include "sim/array/home_faults.h"
#include "sim/scenarios/conversion_scenario.h"

namespace dyad::sim {
namespace {

using ConversionEvent = Status (*)(ConversionScenario&);

Status run_and_heal(ConversionScenario& scenario) {
  Random& random = scenario.array.get_simulation().get_random();
  RETURN_IF_ERROR(scenario.run_under_load(random.draw_duration(1ms, 700ms)));
  scenario.array.heal();
  return {};
}

Status cut_all_power(ConversionScenario& scenario) {
  scenario.array.get_enclosure().cut_power();
  for (ControllerNode* controller : {&scenario.a, &scenario.b}) {
    controller->cut_power();
    controller->mark_cache_intact();  // It has a battery, or the journal has its records.
  }
  return run_and_heal(scenario);
}

// Extents have no parity, so their reads may fail until the drive returns.
Status fail_drive_briefly(ConversionScenario& scenario) {
  HomeFaults faults(scenario.array);
  faults.allow_all_losses();
  EnclosureNode& enclosure = scenario.array.get_enclosure();
  enclosure.get_storage_faults().failed_drive_index =
      scenario.array.get_simulation().get_random().draw_between(0, 11);
  RETURN_IF_ERROR(scenario.run_under_load(900ms));
  scenario.array.heal();
  scenario.workload.stop();
  RETURN_IF_ERROR(scenario.workload.read_all_volumes());  // The reads of the outage end meanwhile.
  scenario.workload.start();
  return {};
}

Status drain_and_rejoin(ConversionScenario& scenario) {
  Administrator& administrator = scenario.administrator;
  const Status status = administrator.wait_for_result(administrator.drain_controller(Slot::a));
  RETURN_IF_ERROR(absl::IsFailedPrecondition(status) ? Status() : status);  // b is restarting.
  RETURN_IF_ERROR(scenario.run_under_load(300ms));
  return administrator.wait_for_result(administrator.rejoin_controllers());
}

template <typename Command>
Status run_admin_command(ConversionScenario& scenario, Command command) {
  return scenario.administrator.wait_for_result(command(scenario.administrator));
}

const std::map<std::string, ConversionEvent> conversion_events{
    {"kill_a",
     [](ConversionScenario& scenario) {
       scenario.a.kill();
       return run_and_heal(scenario);
     }},
    {"kill_b",
     [](ConversionScenario& scenario) {
       scenario.b.kill();
       return run_and_heal(scenario);
     }},
    {"kill_both",
     [](ConversionScenario& scenario) {
       scenario.a.kill();
       scenario.b.kill();
       return run_and_heal(scenario);
     }},
    {"kill_enclosure",
     [](ConversionScenario& scenario) {
       scenario.array.get_enclosure().kill();
       return run_and_heal(scenario);
     }},
    {"spare_of_level_3",
     [](ConversionScenario& scenario) {
       scenario.a.replace_with_spare(home_version);
       return run_and_heal(scenario);
     }},
    {"power_loss", cut_all_power},
    {"drive_outage", fail_drive_briefly},
    {"drain", drain_and_rejoin},
    {"create",
     [](ConversionScenario& scenario) {
       return run_admin_command(scenario,
                                [](Administrator& admin) { return admin.create_volume({}); });
     }},
    {"resize",
     [](ConversionScenario& scenario) {
       return run_admin_command(
           scenario, [](Administrator& admin) { return admin.resize_volume(2, 192 * kib); });
     }},
    {"delete",
     [](ConversionScenario& scenario) {
       return run_admin_command(
           scenario, [](Administrator& admin) { return admin.delete_volume(idle_volume_id); });
     }},
    {"move", [](ConversionScenario& scenario) {
       return run_admin_command(scenario,
                                [](Administrator& admin) { return admin.move_volume(1, Slot::b); });
     }}};

// Returns false if the conversion has fewer than `commit_count` transactions.
bool run_conversion_case(ConversionDirection direction, ConversionEvent event,
                         uint64_t commit_count) {
  ConversionScenario scenario(
      make_conversion_options(direction, commit_count, /*has_batteries=*/commit_count % 2 == 0));
  SimulatedArray& array = scenario.array;
  EXPECT_OK(scenario.administrator.wait_for_result(scenario.start_conversion(direction)));
  const auto get_generation = [&] {
    return array.get_enclosure().get_stored_state().table.generation;
  };
  EXPECT_OK(
      array.poll_until([&] { return has_unfinished_conversion(array.get_stored_config()); }, 10s));
  for (uint64_t count = 1; count < commit_count; ++count) {
    if (!has_unfinished_conversion(array.get_stored_config())) {
      return false;
    }
    scenario.workload.start_burst(20);
    const uint64_t generation = get_generation();
    EXPECT_OK(array.wait_until([&] { return get_generation() > generation; }, 10s));
  }
  EXPECT_OK(event(scenario));
  EXPECT_OK(scenario.wait_until_settled_under_load());
  scenario.expect_converted(direction);
  EXPECT_OK(scenario.verify_cached_and_stored_data());
  return !testing::Test::HasFailure();
}

using ConversionParameters = std::tuple<ConversionDirection, std::string>;
using ConversionMatrix = testing::TestWithParam<ConversionParameters>;

TEST_P(ConversionMatrix, CompletesAfterTheEventAtEachTransaction) {
  const auto& [direction, event_name] = GetParam();
  uint64_t commit_count = 1;
  while (run_conversion_case(direction, conversion_events.at(event_name), commit_count)) {
    ++commit_count;
  }
  EXPECT_FALSE(HasFailure()) << fmt::format("commit_count={}", commit_count);
  EXPECT_GT(commit_count, 5);
}

std::vector<std::string> list_event_names() {
  const auto names = std::views::keys(conversion_events);
  return {names.begin(), names.end()};
}

INSTANTIATE_TEST_SUITE_P(
    Events, ConversionMatrix,
    testing::Combine(testing::Values(ConversionDirection::to_store, ConversionDirection::to_home),
                     testing::ValuesIn(list_event_names())),
    [](const testing::TestParamInfo<ConversionParameters>& info) {
      const bool is_to_store = std::get<0>(info.param) == ConversionDirection::to_store;
      return fmt::format("{}_{}", is_to_store ? "to_store" : "to_home", std::get<1>(info.param));
    });

}  // namespace
}  // namespace dyad::sim
