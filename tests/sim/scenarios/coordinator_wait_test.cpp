// Each wait of the coordinator ends, and no optional work delays a takeover.
#include "controller/control_plane/shutdown.h"
#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

TEST(CoordinatorWait, BlankReplacementTakesOverAfterACheckpointThatFollowedItsBoot) {
  SlowDestageScenario scenario(
      SlowDestageScenario::make_options(/*format_level=*/2, /*has_batteries=*/true));
  SimulatedArray& array = scenario.array;
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, scenario.write_blocks(200));
  ASSERT_OK(scenario.write_blocks(200, 2));
  scenario.b.replace_with_spare();
  ASSERT_OK(scenario.wait_for_mode(VolumeMode::solo));
  array.cut_link(Link::mirror);
  scenario.b.start();
  ASSERT_OK(array.run_for(500ms));
  ASSERT_FALSE(scenario.is_complete_on_drives());

  ASSERT_OK(array.poll_until([&] { return scenario.is_complete_on_drives(); }, 10s));
  scenario.a.kill();
  scenario.expect_contents({.block_index = 199}, contents);
}

TEST(CoordinatorWait, ShutdownEndsIfItBeganBeforeTheSurvivorHadDestaged) {
  SlowDestageScenario scenario(
      SlowDestageScenario::make_options(/*format_level=*/2, /*has_batteries=*/true));
  ASSERT_OK(scenario.write_blocks(200));
  scenario.b.kill();
  ASSERT_OK(scenario.array.wait_for_message("recovered="));
  const ControlPlane& survivor = *scenario.a.get_control_plane();
  const auto start_shutdown = [&](wire::ArrayConfig& config) {
    *config.mutable_shutdown() = make_shutdown_state(survivor.get_view());
    return Status();
  };
  Administrator& administrator = scenario.administrator;
  ASSERT_OK(administrator.wait_for_result(administrator.submit_edit("shut down", start_shutdown)));
  ASSERT_FALSE(scenario.is_complete_on_drives());

  EXPECT_OK(scenario.array.poll_until(
      [&] { return get_shutdown_phase(survivor.get_view()) == ShutdownPhase::destaged; }, 10s));
}

TEST(CoordinatorWait, FailingPoolCreationDelaysNeitherAChangeNorATakeover) {
  Scenario scenario({.format_level = 2});
  SimulatedArray& array = scenario.array;
  Administrator& administrator = scenario.administrator;
  // After a restart, the enclosure zeroes the pool's extents before it grants them.
  array.get_enclosure().kill();
  ASSERT_OK(array.run_for(200ms));
  array.heal();
  ASSERT_OK(array.wait_until_settled());
  administrator.start_activation();
  ASSERT_OK(array.wait_until([&] { return array.get_stored_config().format_level() == 3; }));
  array.get_enclosure().get_storage_faults().extra_deallocation_delay = 400ms;
  ASSERT_OK(array.wait_for_message("transaction failed (pool_created=1)"));
  ASSERT_OK(array.run_for(500ms));

  const CommandResult result = administrator.move_volume(2, Slot::a);
  ASSERT_OK(array.wait_until([&] { return *result && array.get_owner(2) == Slot::a; }, 1s));
  EXPECT_OK(**result);
  scenario.a.kill();
  ASSERT_OK(array.write_block({}));
  ASSERT_FALSE(array.get_stored_config().has_journal_pool());

  ASSERT_OK(scenario.verify_and_heal());
  EXPECT_OK(array.poll_until([&] { return array.get_stored_config().has_journal_pool(); }, 3s));
}

TEST(CoordinatorWait, DrainedControllerTakesOverOnlyForAHostThatLacksTheOwner) {
  const Endpoint extra_portal{"192.0.2.3", nvme_ports[0]};
  IdleScenario scenario({.hosts = {{}, {.portals = {extra_portal}}}});
  SimulatedArray& array = scenario.array;
  ASSERT_EQ(scenario.b.get_machine().address, extra_portal.host);
  ASSERT_OK(
      scenario.administrator.wait_for_result(scenario.administrator.drain_controller(Slot::b)));
  ASSERT_OK(array.wait_for_message("evicted="));
  array.cut_link(Link::mirror);
  EXPECT_TRUE(absl::IsDeadlineExceeded(array.wait_for_message("fenced=", 8s)));

  array.get_network().cut_link(array.get_hosts()[1].get_machine(), scenario.a.get_machine());
  EXPECT_OK(array.wait_until([&] { return scenario.are_all_volumes_on(Slot::b); }, 2s));
}

TEST(CoordinatorWait, DrainedControllerWithMoreHostsButFewerPathsTakesOverOnce) {
  const Endpoint extra_portal{"192.0.2.2", nvme_ports[0]};
  IdleScenario scenario({.hosts = {{.portals = {extra_portal, extra_portal, extra_portal}}, {}}});
  SimulatedArray& array = scenario.array;
  ASSERT_EQ(scenario.a.get_machine().address, extra_portal.host);
  ASSERT_OK(
      scenario.administrator.wait_for_result(scenario.administrator.drain_controller(Slot::b)));
  ASSERT_OK(array.wait_for_message("evicted="));
  array.cut_link(Link::mirror);
  array.get_network().cut_link(array.get_hosts()[1].get_machine(), scenario.a.get_machine());
  ASSERT_OK(array.wait_until([&] { return scenario.are_all_volumes_on(Slot::b); }, 8s));

  EXPECT_TRUE(absl::IsDeadlineExceeded(
      array.wait_until([&] { return !scenario.are_all_volumes_on(Slot::b); }, 8s)));
}

TEST(CoordinatorWait, DrainedControllerTakesOverFromAnOwnerWithNoHostPath) {
  IdleScenario scenario({});
  SimulatedArray& array = scenario.array;
  ASSERT_OK(
      scenario.administrator.wait_for_result(scenario.administrator.drain_controller(Slot::b)));
  ASSERT_OK(array.wait_for_message("evicted="));
  array.cut_link(Link::mirror);
  array.cut_link(Link::hosts_a);
  EXPECT_OK(array.wait_until([&] { return scenario.are_all_volumes_on(Slot::b); }, 8s));
}

TEST(CoordinatorWait, FencedControllerWithASlowControlThreadExitsWithinThePauseLimit) {
  IdleScenario scenario({});
  scenario.array.get_simulation().record_fault("starve reactor 0 of a");
  scenario.a.get_process()->get_reactor(0).set_slowdown(650ms);
  ASSERT_OK(scenario.array.wait_for_message("recovered="));
  EXPECT_OK(scenario.array.wait_for_message("controller a exits", 2s));
}

TEST(CoordinatorWait, ConfirmationsDoNotAgeTheStoredCacheSequence) {
  IdleScenario scenario({.enclosure = {.max_storage_delay = 400ms}});
  SimulatedArray& array = scenario.array;
  scenario.b.kill();
  ASSERT_OK(array.wait_for_message("recovered="));
  size_t confirmation_count = 0;
  std::function<void()> confirm_repeatedly = [&] {
    ++confirmation_count;
    scenario.a.get_control_plane()->confirm_config([&](const Status&) { confirm_repeatedly(); });
  };
  scenario.a.get_process()->get_reactor(0).post([&] { confirm_repeatedly(); });

  ASSERT_OK(array.run_for(1s));
  EXPECT_GT(confirmation_count, 500);
  EXPECT_EQ(array.get_simulation().count_messages("writes wait"), 0);
}

}  // namespace
}  // namespace dyad::sim
