// Kinds of failure that other dual-controller and replicated storage systems have had in the field.
// Every test also checks the data, host errors and the pause limits.
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

constexpr size_t first_path_of_a = 0;
constexpr size_t first_path_of_b = nvme_ports.size();

class FieldFailure : public testing::Test, protected Scenario {};

// Calls `test` with a new array for each step from 0 to `step_count`, until one call fails.
void run_at_each_step(size_t step_count, absl::FunctionRef<void(Scenario&, size_t step)> test) {
  for (size_t step = 0; step <= step_count && !testing::Test::HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step={}", step));
    Scenario scenario({.seed = step});
    test(scenario, step);
  }
}

TEST(FieldFailureSweep, FencingRaceLeavesAllVolumesWithOneController) {
  for (const Slot killed_slot : all_slots) {
    run_at_each_step(16, [&](Scenario& scenario, size_t step) {
      scenario.array.cut_link(Link::mirror);
      ASSERT_OK(scenario.run_steps(step));
      scenario.array.get_controller(killed_slot).kill();
      ASSERT_OK(scenario.workload.stop_and_verify());
      EXPECT_TRUE(scenario.are_all_volumes_on(get_partner(killed_slot)));
    });
  }
}

TEST_F(FieldFailure, RebootedControllerDoesNotPreemptWithoutMirrorLink) {
  array.cut_link(Link::mirror);
  ASSERT_OK(run_under_load(2s));
  const Slot winner = array.get_owner(1);
  const uint64_t takeover_count = array.get_stored_config().takeover_count();
  for (int restart = 0; restart < 3; ++restart) {
    array.get_controller(get_partner(winner)).crash();
    ASSERT_OK(run_under_load(3s));
  }
  EXPECT_TRUE(are_all_volumes_on(winner));
  EXPECT_EQ(array.get_stored_config().takeover_count(), takeover_count);
  EXPECT_OK(verify_and_heal());
}

TEST(FieldFailureSweep, PartnerTakesOverFromAStalledPlannedRestart) {
  for (const Slot stalled_slot : all_slots) {
    run_at_each_step(24, [&](Scenario& scenario, size_t step) {
      scenario.administrator.start_upgrade("1.1.0", {.slot = stalled_slot});
      ASSERT_OK(scenario.run_steps(step));
      ControllerNode& stalled = scenario.array.get_controller(stalled_slot);
      ASSERT_OK(scenario.array.wait_until([&] { return stalled.get_process() != nullptr; }));
      scenario.array.pause_controller(stalled_slot);
      EXPECT_OK(scenario.verify_and_heal());
    });
  }
}

// The parameter is the volume's owner when the delayed write arrives.
class FieldFailureGhostWrite : public testing::TestWithParam<Slot> {};
INSTANTIATE_TEST_SUITE_P(Owner, FieldFailureGhostWrite, testing::ValuesIn(all_slots));

TEST_P(FieldFailureGhostWrite, WriteDelayedOnAnOldPathIsRejected) {
  // The keep-alive timer, which would also reject the write, does not expire during the test.
  SimulatedArray array({.hosts = {{.keep_alive_timeout = 30s}}});
  Workload idle_workload(array);
  Administrator administrator(array, idle_workload);
  ASSERT_OK(array.write_block({}));
  auto old_connections = array.get_network().get_open_connections();
  std::erase_if(old_connections, [](const auto& connection) {
    return !connection->get_name().ends_with("to a:4420)");
  });
  array.cut_link(Link::hosts_a);
  // A FIN or a reset would end the association before the write gets its LSN.
  for (const auto& connection : old_connections) {
    connection->abandon_socket(Connection::client);
  }
  ASSERT_OK(array.run_io({.type = OperationType::write, .path_index = first_path_of_a}));
  ASSERT_OK_AND_ASSIGN(const history::WriteId expected_contents, array.write_block({}));
  if (GetParam() != array.get_owner(1)) {
    administrator.move_volume(1, GetParam());
    ASSERT_OK(array.wait_for_message("handed_over="));
    ASSERT_OK(array.run_for(10ms));
  }

  array.heal();
  for (const auto& connection : old_connections) {
    connection->set_cut(Connection::server, true);
  }
  constexpr const char* guard_message = "a write waits for a liveness proof";
  const auto guard_message_count = array.get_simulation().count_messages(guard_message);
  ASSERT_OK(array.wait_for_message("delivers bytes after their sender closed"));
  ASSERT_OK(array.run_for(1s));
  if (GetParam() == Slot::b) {  // a has logged it for the retry, and logs it once a minute.
    EXPECT_GT(array.get_simulation().count_messages(guard_message), guard_message_count);
  }

  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.read_block({}));
  EXPECT_EQ(contents, expected_contents);
}

TEST_F(FieldFailure, HostsOnOppositeControllersDoNotMoveOwnership) {
  array.get_simulation().record_fault("each host loses one controller");
  array.get_network().cut_link(array.get_hosts()[0].get_machine(), a.get_machine());
  array.get_network().cut_link(array.get_hosts()[1].get_machine(), b.get_machine());
  const uint64_t generation = array.get_enclosure().get_stored_state().table.generation;
  ASSERT_OK(run_under_load(5s));
  EXPECT_EQ(array.get_enclosure().get_stored_state().table.generation, generation);
  EXPECT_OK(verify_and_heal());
}

TEST_F(FieldFailure, BootingControllerIsNeverOptimizedBeforeItOwns) {
  a.kill();
  ASSERT_OK(run_under_load(500ms));
  a.start();
  const host::Initiator& initiator = array.get_hosts().front().get_initiator();
  ASSERT_OK(array.wait_until(
      [&] { return initiator.get_ana_state(first_path_of_a, 1) == nvme::AnaState::optimized; },
      10s));
  EXPECT_EQ(array.get_owner(1), Slot::a);
  EXPECT_NE(initiator.get_ana_state(first_path_of_a, 2), nvme::AnaState::optimized);
  EXPECT_OK(verify_and_heal());
}

TEST(FieldFailureSweep, VolumesRegainAnOwnerAfterACrashDuringHandover) {
  for (const Slot killed_slot : all_slots) {
    run_at_each_step(30, [&](Scenario& scenario, size_t step) {
      scenario.administrator.move_volume(1, Slot::b);
      ASSERT_OK(scenario.run_under_load(step * 100us));
      scenario.array.get_controller(killed_slot).kill();
      EXPECT_OK(scenario.verify_and_heal());
    });
  }
}

TEST_F(FieldFailure, PartnerForwardsWhenTheOwnerLosesItsHostPorts) {
  array.cut_link(Link::hosts_a);
  ASSERT_OK(run_under_load(3s));
  EXPECT_EQ(array.get_owner(1), Slot::a);
  EXPECT_OK(verify_and_heal());
}

TEST_F(FieldFailure, IsolatedControllerReportsItsPathsInaccessible) {
  array.cut_link(Link::mirror);
  array.cut_link(Link::enclosure_a);
  ASSERT_OK(run_under_load(2s));
  EXPECT_EQ(array.get_hosts().front().get_initiator().get_ana_state(first_path_of_a, 1),
            nvme::AnaState::inaccessible);
  EXPECT_OK(verify_and_heal());
}

TEST_F(FieldFailure, SilentPortLossWithoutMirrorLinkStaysWithinThePauseLimit) {
  array.cut_link(Link::mirror);
  ASSERT_OK(run_under_load(2s));
  array.cut_link(array.get_owner(1) == Slot::a ? Link::hosts_a : Link::hosts_b);
  EXPECT_OK(array.write_block({}));
  EXPECT_OK(verify_and_heal());
}

TEST(FieldFailureScale, AnaLogCoversTheMaximumVolumeCount) {
  // A host reads the whole log, 36 bytes for each volume, in one command.
  SimulatedArray array(
      {.volumes = std::vector<VolumeOptions>(max_volume_count), .transfer_limit_bytes = 64 * kib});
  ASSERT_OK(array.run_for(1s));
  const host::Initiator& initiator = array.get_hosts().front().get_initiator();
  for (VolumeId volume_id = 1; volume_id <= max_volume_count; ++volume_id) {
    const size_t path_index =
        array.get_owner(volume_id) == Slot::a ? first_path_of_a : first_path_of_b;
    ASSERT_EQ(initiator.get_ana_state(path_index, volume_id), nvme::AnaState::optimized)
        << volume_id;
  }
}

TEST(FieldFailureScale, ProbingEveryPathAtOnceCausesNoTimeoutOrTakeover) {
  Scenario scenario({.volumes = std::vector<VolumeOptions>(96),
                     .hosts = std::vector<host::InitiatorOptions>(60)});
  for (const auto& connection : scenario.array.get_network().get_open_connections()) {
    if (std::ranges::count(nvme_ports, connection->get_port()) > 0) {
      connection->inject_reset();
    }
  }
  scenario.workload.start_burst(5000);
  ASSERT_OK(scenario.array.run_for(2s));
  for (const HostNode& host : scenario.array.get_hosts()) {
    for (const host::PathStatus& path : host.get_initiator().list_paths()) {
      ASSERT_EQ(path.reset_count, 1);
    }
  }
  EXPECT_OK(scenario.verify_and_heal());
  EXPECT_EQ(scenario.array.get_stored_config().takeover_count(), 0);
}

// The drives are slow, so the survivor's cache has the only copy of its records during a resync.
class SlowResync : public testing::Test, protected Scenario {
 protected:
  SlowResync() : Scenario({.network = {.max_delay = 2ms, .window_bytes = 8 * kib}}) {}

  void SetUp() override {
    ASSERT_OK(workload.stop_and_verify());
    array.get_enclosure().get_storage_faults().extra_sync_delay = 100ms;
    for (uint64_t block_index = 0; block_index < 24; ++block_index) {
      ASSERT_OK(array.write_block({.block_index = block_index}));
    }
    b.replace_with_spare();
    b.start();
    ASSERT_OK(array.wait_for_message("mirror session opened"));
  }
};

TEST_F(SlowResync, SectorWritesIntoUncopiedPagesKeepTheirNeighbors) {
  for (uint64_t block_index = 0; block_index < 24; ++block_index) {
    array.get_hosts().front().submit_io({.type = OperationType::write,
                                         .offset_bytes = block_index * page_bytes + sector_bytes,
                                         .length_bytes = sector_bytes},
                                        [](history::WriteId) {});
  }
  array.heal();
  ASSERT_OK(array.wait_until([&] { return array.is_redundant(); }));
  a.kill();
  EXPECT_OK(verify_and_heal());
}

TEST_F(SlowResync, PartlyCopiedCacheServesNoStaleData) {
  ASSERT_OK(array.run_for(5ms));
  ASSERT_FALSE(array.is_redundant());
  b.kill();
  array.get_enclosure().cut_power();
  array.heal();
  a.kill();
  array.get_hosts().front().submit_io({.length_bytes = 24 * page_bytes}, [](history::WriteId) {});
  ASSERT_OK(array.run_for(3s));
  a.start();
  EXPECT_OK(verify_and_heal());
}

TEST(FieldFailureSweep, CurrentCopyIsTheSourceAfterAnInterruptedResync) {
  run_at_each_step(30, [](Scenario& scenario, size_t step) {
    scenario.b.crash();
    ASSERT_OK(scenario.array.wait_for_message("mirror session opened"));
    ASSERT_OK(scenario.run_under_load(step * 100us));
    scenario.array.cut_link(Link::mirror);
    ASSERT_OK(scenario.array.write_block({}));
    scenario.a.crash();
    scenario.b.crash();
    EXPECT_OK(scenario.verify_and_heal());
  });
}

TEST(FieldFailureSweep, EveryOpcodeWorksInEveryRedundancyState) {
  run_at_each_step(30, [](Scenario& scenario, size_t step) {
    scenario.a.crash();
    ASSERT_OK(scenario.run_steps(step));
    using enum OperationType;
    for (const OperationType type : {write, write_zeroes, deallocate, flush, read}) {
      scenario.array.get_hosts().front().submit_io(
          {.type = type, .length_bytes = type == flush ? 0 : 3 * page_bytes + sector_bytes},
          [](history::WriteId) {});
    }
    EXPECT_OK(scenario.verify_and_heal());
  });
}

TEST_F(FieldFailure, UpgradeWaitsForAVolumeThatCannotDestageWhileOthersContinue) {
  ASSERT_OK(array.write_block({.volume_id = 1}));
  array.get_enclosure().get_storage_faults().failing_extent = array.get_reservation(1).extents[0];
  ASSERT_OK(array.write_block({.volume_id = 1}));
  ASSERT_OK(administrator.wait_for_result(administrator.start_upgrade("1.1.0")));
  ASSERT_OK(run_under_load(5s));
  EXPECT_FALSE(do_both_run("1.1.0"));
  EXPECT_EQ(std::ranges::count(b.get_agent()->get_status().obstacles, "destage_stalled",
                               &upgrade::Obstacle::code),
            1);
  for (const VolumeId volume_id : {2, 3, 4}) {
    EXPECT_OK(array.write_block({.volume_id = volume_id}));
  }
  array.heal();
  EXPECT_OK(verify_and_heal());
  EXPECT_TRUE(do_both_run("1.1.0"));
}

TEST_F(FieldFailure, UpgradeNamesAHostThatNeverReconnectsAndKeepsItsLastPath) {
  administrator.start_upgrade("1.1.0");
  ASSERT_OK(array.wait_for_message("controller a exits"));
  array.get_network().cut_link(array.get_hosts().front().get_machine(), a.get_machine());
  ASSERT_OK(run_under_load(5s));
  EXPECT_EQ(b.get_boot_count(), 1);
  const auto obstacles = b.get_agent()->get_status().obstacles;
  ASSERT_EQ(obstacles.size(), 1);
  EXPECT_EQ(obstacles[0].cause, "host host0 has not reconnected to controller a");
  EXPECT_OK(verify_and_heal());
  EXPECT_TRUE(do_both_run("1.1.0"));
}

TEST(FieldFailureSweep, NoBootStepReportsAnOptimizedPathWithoutOwnership) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Scenario scenario({.seed = seed, .hosts = {{.reconnect_delay = 200us}}});
    SimulatedArray& array = scenario.array;
    scenario.a.kill();
    ASSERT_OK(array.wait_for_message("recovered="));
    scenario.a.start();
    const host::Initiator& initiator = array.get_hosts().front().get_initiator();
    ASSERT_OK(array.wait_until(
        [&] { return initiator.get_ana_state(first_path_of_a, 1) == nvme::AnaState::optimized; }));
    EXPECT_EQ(array.get_owner(1), Slot::a);
  }
}

TEST_F(FieldFailure, UpgradeWithFailingDrivesLosesNothingAndFinishesAfterTheirRepair) {
  administrator.start_upgrade("1.1.0");
  ASSERT_OK(array.wait_for_message("restarting into firmware"));
  array.get_enclosure().get_storage_faults().failure_percent = 50;
  ASSERT_OK(run_under_load(3s));
  array.heal();
  EXPECT_OK(verify_and_heal());
  EXPECT_TRUE(do_both_run("1.1.0"));
}

// Kills one process, chosen by `step`, at that step of an upgrade, and starts it again.
void interrupt_upgrade(Scenario& scenario, size_t step) {
  ASSERT_OK(scenario.administrator.wait_for_result(scenario.administrator.start_upgrade("1.1.0")));
  ASSERT_OK(scenario.run_steps(step));
  if (step % 3 == 2) {
    scenario.array.get_enclosure().kill();
  } else {
    scenario.array.get_controller(to_slot(step % 3)).kill();
  }
  scenario.array.heal();
}

TEST(FieldFailureSweep, InterruptedUpgradeFinishes) {
  run_at_each_step(100, [](Scenario& scenario, size_t step) {
    interrupt_upgrade(scenario, step);
    EXPECT_OK(scenario.verify_and_heal());
    EXPECT_TRUE(scenario.do_both_run("1.1.0"));
  });
}

TEST(FieldFailureSweep, InterruptedUpgradeRollsBack) {
  run_at_each_step(100, [](Scenario& scenario, size_t step) {
    interrupt_upgrade(scenario, step);
    Administrator& administrator = scenario.administrator;
    for (int attempt = 0; !administrator.wait_for_result(administrator.start_rollback()).ok();
         ++attempt) {
      ASSERT_LT(attempt, 100);
      ASSERT_OK(scenario.array.run_for(20ms));
    }
    EXPECT_OK(scenario.verify_and_heal());
    EXPECT_TRUE(scenario.do_both_run(factory_version));
  });
}

TEST_F(FieldFailure, OlderAndNewerSparesConvergeWithOneRestart) {
  for (const char* version : {"0.9.0", "2.0.0"}) {
    const uint32_t boot_count = b.get_boot_count();
    b.replace_with_spare(version);
    b.start();
    ASSERT_OK(run_under_load(10s));
    EXPECT_TRUE(do_both_run(factory_version));
    EXPECT_EQ(b.get_boot_count(), boot_count + 2);
  }
  EXPECT_OK(verify_and_heal());
}

TEST_F(FieldFailure, SpareDoesNotRestartForACorruptImage) {
  a.get_firmware().images.at(factory_version).contents.back() ^= 1;
  b.replace_with_spare("0.9.0");
  b.start();
  ASSERT_OK(run_under_load(20s));
  EXPECT_EQ(b.get_boot_count(), 2);
  EXPECT_TRUE(array.is_redundant());
  EXPECT_OK(workload.stop_and_verify());
}

TEST(FieldFailureOverflow, CountersAndClocksPassPowersOfTwo) {
  for (const int bit_count : {31, 32, 54, 62}) {
    const uint64_t limit = uint64_t{1} << bit_count;
    const ControllerNodeOptions controller{.clock_offset = Duration(limit) - 2s};
    Scenario scenario({.controllers = {controller, controller},
                       .initial_lsn = limit - 20,
                       .initial_generation = limit - 6});
    scenario.a.crash();
    ASSERT_OK(scenario.run_under_load(3s));
    ASSERT_OK(scenario.verify_and_heal());
    EXPECT_EQ(scenario.b.get_boot_count(), 1);
  }
}

}  // namespace
}  // namespace dyad::sim
