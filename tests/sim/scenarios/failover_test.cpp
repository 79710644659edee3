#include "sim/scenarios/request_loop.h"

namespace dyad::sim {
namespace {

TEST(Failover, PreservesAcknowledgedWriteAfterOwnerCrash) {
  SimulatedArray array({.seed = 17});
  const BlockAddress address{.volume_id = 3, .block_index = 20};
  ASSERT_OK_AND_ASSIGN(const history::WriteId expected_contents, array.write_block(address));

  array.get_controller(array.get_owner(address.volume_id)).kill();

  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.read_block(address));
  EXPECT_EQ(contents, expected_contents);
}

TEST(Failover, HeartbeatJitterCausesNoTakeover) {
  SimulatedArray array({.network = {.max_delay = 2ms}});
  // A common pause puts both controllers' ticks in phase.
  for (const Slot slot : all_slots) {
    array.get_controller(slot).get_process()->pause();
  }
  ASSERT_OK(array.run_for(30ms));
  for (const Slot slot : all_slots) {
    array.get_controller(slot).get_process()->resume();
  }
  ASSERT_OK(array.run_for(10s));
  for (const TraceEvent& event : array.get_simulation().get_trace()) {
    const std::string line = format_trace_event(event);
    ASSERT_EQ(line.find("mirror session closed"), std::string::npos) << line;
  }
  EXPECT_TRUE(array.is_redundant());
}

TEST(Failover, TakeoverAfterAnEnclosurePowerLossWaitsForNoStaleConnection) {
  SimulatedArray array({});
  array.get_enclosure().cut_power();
  array.get_enclosure().start();
  ASSERT_OK(array.run_for(2s));
  ASSERT_OK(array.wait_until_settled());
  array.get_controller(Slot::a).kill();
  EXPECT_OK(array.wait_for_message("recovered=", 100ms));
  EXPECT_EQ(array.get_simulation().count_messages("transaction failed (fenced"), 0);
}

class AfterHandover : public testing::Test, protected Scenario {
 protected:
  void SetUp() override {
    ASSERT_OK(array.wait_until_settled());
    ASSERT_OK(run_under_load(200ms));
    ASSERT_EQ(array.get_owner(1), Slot::a);
    administrator.move_volume(1, Slot::b);
    ASSERT_OK(array.wait_for_message("handed_over="));
  }

  bool is_path_to_b_optimized() {
    constexpr size_t path_index = nvme_ports.size();
    return array.get_hosts().front().get_initiator().get_ana_state(path_index, 1) ==
           nvme::AnaState::optimized;
  }
};

TEST_F(AfterHandover, HostsAreNotifiedAfterTheBacklogAndBeforeTheArrayIsBalanced) {
  ASSERT_OK(run_under_load(15ms));
  EXPECT_FALSE(is_path_to_b_optimized());
  const ArrayView view = a.get_control_plane()->get_view();
  EXPECT_FALSE(view.balanced);
  // The event log ends the handover's pause at this report.
  EXPECT_EQ(view.controllers[to_index(Slot::b)].report.assigned_generation(), view.generation);
  ASSERT_OK(array.wait_until([&] { return is_path_to_b_optimized(); }, 15ms));
  EXPECT_OK(array.wait_until([&] { return b.get_control_plane()->get_view().balanced; }, 50ms));
  EXPECT_OK(verify_and_heal());
}

TEST(Failover, OldOwnerEndsOptimizedStateDuringItsNextTransaction) {
  Scenario scenario;
  SimulatedArray& array = scenario.array;
  ASSERT_OK(array.wait_until_settled());
  scenario.administrator.select_controller(Slot::a);
  scenario.administrator.move_volume(1, Slot::b);
  ASSERT_OK(array.wait_for_message("handed_over="));
  ASSERT_OK(array.run_for(5ms));
  array.get_enclosure().get_process()->pause();
  scenario.administrator.move_volume(2, Slot::a);
  const auto is_optimized = [&](size_t path_index) {
    return array.get_hosts().front().get_initiator().get_ana_state(path_index, 1) ==
           nvme::AnaState::optimized;
  };

  ASSERT_OK(array.wait_until([&] { return is_optimized(nvme_ports.size()); }, 100ms));
  EXPECT_OK(array.wait_until([&] { return !is_optimized(0); }, 15ms));
}

TEST_F(AfterHandover, CrashOfTheOldOwnerNotifiesHostsAtOnce) {
  a.kill();
  EXPECT_OK(array.wait_until([&] { return is_path_to_b_optimized(); }, 15ms));
  EXPECT_OK(verify_and_heal());
}

// b starts its delay late, so that it also covers a handover for which a starts a second delay.
// The parameter is `battery_backed`.
class CrashAtHandover : public testing::TestWithParam<bool> {};

// The new owner starts only once it has released the records below the handover's checkpoint, so it
// can plan the eviction before that.
TEST_P(CrashAtHandover, NewOwnerThatIsReleasingRecordsEvictsTheOldOne) {
  for (uint64_t seed = 1; seed <= 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ArrayOptions options{.seed = seed, .format_level = 3};
    for (ControllerNodeOptions& controller : options.controllers) {
      controller.battery_backed = GetParam();
      controller.tuning.cleanup_step_count = 1;
      controller.tuning.destage_threshold_percent = 10;
    }
    Scenario scenario(options);
    SimulatedArray& array = scenario.array;
    RequestLoop writer(array, 0, {.type = OperationType::write, .length_bytes = 16 * kib}, 8);
    ASSERT_OK(array.run_for(20ms));
    for (size_t index = 1; index < scenario.b.get_process()->get_reactor_count(); ++index) {
      scenario.b.get_process()->get_reactor(index).set_slowdown(2ms);
    }
    scenario.administrator.move_volume(1, Slot::b);
    ASSERT_OK(array.wait_until([&] { return array.get_owner(1) == Slot::b; }));
    scenario.a.kill();
    writer.stop();

    const auto get_record = [&] { return *decode_recovery_record(array.get_reservation(1).value); };
    const bool had_journal = get_record().has_journal();
    ASSERT_EQ(had_journal, !GetParam());
    ASSERT_OK(array.wait_until([&] { return get_record().mode == VolumeMode::solo; }));
    if (!had_journal) {
      EXPECT_GE(get_record().journal_start_lsn, get_record().epoch_starts.back().first_lsn);
    }
    EXPECT_OK(scenario.verify_and_heal());
  }
}

INSTANTIATE_TEST_SUITE_P(Batteries, CrashAtHandover, testing::Bool());

TEST(Handover, OldOwnerNotifiesHostsOnceTheNewOwnerHas) {
  Scenario scenario({});
  SimulatedArray& array = scenario.array;
  ASSERT_OK(array.wait_until_settled());
  ASSERT_OK(scenario.run_under_load(200ms));
  scenario.administrator.move_volume(1, Slot::b);
  ASSERT_OK(array.wait_for_message("stores volume 1: holder=b"));
  array.pause_controller(Slot::b);
  ASSERT_OK(array.wait_for_message("handed_over="));
  ASSERT_OK(array.run_for(15ms));
  scenario.b.resume();
  ASSERT_OK(array.run_for(10ms));
  scenario.administrator.move_volume(3, Slot::b);
  const host::Initiator& initiator = array.get_hosts().front().get_initiator();
  const auto is_optimized = [&](size_t path_index) {
    return initiator.get_ana_state(path_index, 3) == nvme::AnaState::optimized;
  };
  ASSERT_OK(array.wait_until([&] { return is_optimized(nvme_ports.size()); }, 19ms));
  EXPECT_OK(array.wait_until([&] { return !is_optimized(0); }, 4ms));
}

// The parameter is the controller that fails first.
class EitherController : public testing::TestWithParam<Slot>, protected Scenario {
 protected:
  void start_resync_of_blank_replacement() {
    first.replace_with_spare();
    ASSERT_OK(run_under_load(20ms));
    first.start();
    ASSERT_OK(array.wait_for_message("mirror session opened"));
    ASSERT_OK(run_under_load(300us));
    ASSERT_FALSE(array.is_redundant());
  }

  ControllerNode& first = array.get_controller(GetParam());
  ControllerNode& second = array.get_controller(get_partner(GetParam()));
};

INSTANTIATE_TEST_SUITE_P(Failover, EitherController, testing::ValuesIn(all_slots));

TEST_P(EitherController, PartnerServesAfterKill) {
  first.kill();
  ASSERT_OK(run_under_load(100ms));
  EXPECT_TRUE(are_all_volumes_on(get_partner(GetParam())));
  EXPECT_OK(verify_and_heal());
}

TEST_P(EitherController, PartnerServesAfterPowerLoss) {
  first.cut_power();
  EXPECT_OK(verify_and_heal());
}

TEST_P(EitherController, BlankReplacementServesAloneAfterResync) {
  ASSERT_NO_FATAL_FAILURE(start_resync_of_blank_replacement());
  ASSERT_OK(array.wait_until([&] { return array.is_redundant(); }));
  second.kill();
  EXPECT_OK(verify_and_heal());
}

TEST_P(EitherController, OwnerServesAfterJoinerIsKilledDuringResync) {
  ASSERT_NO_FATAL_FAILURE(start_resync_of_blank_replacement());
  first.kill();
  EXPECT_OK(verify_and_heal());
}

TEST_P(EitherController, LosesNothingWhenOwnerCrashesDuringResync) {
  ASSERT_NO_FATAL_FAILURE(start_resync_of_blank_replacement());
  second.crash();
  EXPECT_OK(verify_and_heal());
}

TEST_P(EitherController, ServesAloneAfterBothAreKilled) {
  ASSERT_OK(run_under_load(2ms));
  first.kill();
  second.kill();
  first.start();
  EXPECT_OK(verify_and_heal());
}

TEST_P(EitherController, ServesWritesThatOnlyItsDeadPartnerAcknowledged) {
  first.kill();
  ASSERT_OK(run_under_load(50ms));
  ASSERT_OK(array.write_block({}));
  second.kill();
  first.start();
  EXPECT_OK(verify_and_heal());
}

TEST_P(EitherController, RestartsWhenItWakesAfterTakeover) {
  array.pause_controller(GetParam());
  ASSERT_OK(run_under_load(1s));
  ASSERT_TRUE(are_all_volumes_on(get_partner(GetParam())));
  first.resume();
  EXPECT_OK(verify_and_heal());
  EXPECT_EQ(first.get_boot_count(), 2);
}

TEST_P(EitherController, IsReplacedWithoutTakeoverAfterDrain) {
  administrator.drain_controller(GetParam());
  ASSERT_OK(array.wait_for_message("evicted="));
  first.replace_with_spare();
  ASSERT_OK(administrator.wait_for_result(administrator.rejoin_controllers()));
  EXPECT_OK(verify_and_heal());
  EXPECT_EQ(array.get_stored_config().takeover_count(), 0);
}

class EachLink : public testing::TestWithParam<Link>, protected Scenario {};

INSTANTIATE_TEST_SUITE_P(Failover, EachLink,
                         testing::Values(Link::mirror, Link::enclosure_a, Link::enclosure_b,
                                         Link::hosts_a, Link::hosts_b));

TEST_P(EachLink, ServesWhileItIsCut) {
  ASSERT_OK(run_under_load(2ms));
  array.cut_link(GetParam());
  ASSERT_TRUE(array.is_service_expected());
  ASSERT_OK(run_under_load(3s));
  EXPECT_OK(verify_and_heal());
}

TEST(Failover, RetransmittedHeartbeatCausesNoTakeover) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SimulatedArray array({.seed = seed});
    ASSERT_OK(array.run_for(200ms));
    array.cut_link(Link::enclosure_a);
    ASSERT_OK(array.run_for(25ms));  // The retransmission follows up to 200 ms later.
    array.get_network().restore_all_links();
    ASSERT_OK(array.run_for(1s));
    EXPECT_EQ(array.get_stored_config().takeover_count(), 0) << "seed " << seed;
  }
}

TEST(Failover, BarelySlowOwnerLosesItsVolumeOnceItsSessionIsClosed) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SimulatedArray array({.seed = seed, .volumes = {{}}});
    array.get_controller(array.get_owner(1)).get_process()->slow_down(10ms);
    ASSERT_OK(array.wait_for_message("mailbox has stalled")) << "seed " << seed;
    ASSERT_OK(array.run_for(100ms));
    EXPECT_EQ(array.get_stored_config().takeover_count(), 1) << "seed " << seed;
  }
}

TEST(Backpressure, EveryShardOfASmallCacheAdmitsTheLargestUnalignedWrite) {
  SimulatedArray array({.cache_bytes = 64 * kib, .shard_count = 3});
  for (const VolumeId volume_id : {1, 2, 3}) {
    EXPECT_OK(array.run_io(
        {OperationType::write, volume_id, sector_bytes, array.get_options().transfer_limit_bytes}));
  }
}

TEST(Resize, CausesNoHostErrorWhileOneCoreIsLate) {
  constexpr uint64_t old_size_bytes = VolumeOptions().size_bytes;
  const ControllerNodeOptions controller{
      .process = {.reactor_count = 4, .preemption_permille = 200}};
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SimulatedArray array({.seed = seed,
                          .controllers = {controller, controller},
                          .volumes = {{}},
                          .hosts = {{.io_queue_count = 2}}});
    Workload workload(array);
    Administrator administrator(array, workload);
    HostNode& host = array.get_hosts().front();
    administrator.resize_volume(1, 2 * old_size_bytes);
    ASSERT_OK(array.wait_until(
        [&] { return host.get_initiator().find_namespace(1)->size_bytes > old_size_bytes; }));
    for (size_t index = 0; index < 8; ++index) {
      host.submit_io({.offset_bytes = old_size_bytes}, [](history::WriteId) {});
    }
    ASSERT_OK(array.wait_until([&] { return host.is_idle(); })) << "seed " << seed;
  }
}

class Firmware : public testing::Test, protected Scenario {};

TEST_F(Firmware, UpgradesAndRollsBackWithoutTakeover) {
  ASSERT_OK(administrator.wait_for_result(administrator.start_upgrade("1.1.0")));
  ASSERT_OK(array.wait_until_settled());
  EXPECT_TRUE(do_both_run("1.1.0"));

  ASSERT_OK(administrator.wait_for_result(administrator.start_rollback()));
  EXPECT_OK(verify_and_heal());
  EXPECT_TRUE(do_both_run(factory_version));
  EXPECT_EQ(array.get_stored_config().takeover_count(), 0);
}

TEST_F(Firmware, RollsBackDefectiveImagesByItself) {
  for (const std::string_view suffix : {unbootable_suffix, hanging_suffix, crashing_suffix}) {
    ASSERT_OK(
        administrator.wait_for_result(administrator.start_upgrade(fmt::format("1.1.0{}", suffix))));
    ASSERT_OK(array.wait_until_settled());
    EXPECT_TRUE(do_both_run(factory_version)) << suffix;
  }
  EXPECT_OK(workload.stop_and_verify());
}

TEST(Checks, HistoryCheckFailsWhenBothCachesSilentlyLoseAWrite) {
  SimulatedArray array({});
  ASSERT_OK(array.wait_until_settled());
  ControllerNode& owner = array.get_controller(Slot::a);
  const CacheImage old_cache = owner.get_cache().copy_file();
  array.get_enclosure().get_process()->pause();  // The write must not be destaged.
  ASSERT_OK(array.write_block({}));

  // The restart makes the enclosure forget the heartbeats that would reveal the old file.
  array.get_enclosure().kill();
  array.get_controller(Slot::b).kill();
  owner.restore_cache(old_cache);
  array.get_enclosure().start();
  owner.start();

  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.read_block({}));
  ASSERT_EQ(contents, history::zero_contents);
  EXPECT_FALSE(array.check_history().ok());
}

TEST(Checks, PauseCheckFailsWhenAHostStaysOnASilentPath) {
  IdleScenario scenario({.hosts = {{.io_timeout = 30s, .keep_alive_timeout = 0s}}});
  SimulatedArray& array = scenario.array;
  ASSERT_OK(array.write_block({}));
  ASSERT_OK(array.run_for(100ms));  // An admin command in flight would time out, and end the path.
  array.cut_link(Link::hosts_a);
  array.get_hosts().front().submit_io({}, [](history::WriteId) {});
  EXPECT_ERROR(array.run_for(3s), "pause limit of 2 s");
}

}  // namespace
}  // namespace dyad::sim
