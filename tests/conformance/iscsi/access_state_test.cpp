// NOT READY goes only to a host that the partner can serve.
#include <gtest/gtest-spi.h>

#include "conformance/iscsi/iscsi_scenario.h"

namespace dyad::sim {
namespace {

// `host` has only a path to controller b, and `other_host` has both. Both use ALUA.
class AccessStates : public testing::TestWithParam<uint64_t>, protected IscsiScenario {
 protected:
  AccessStates() : IscsiScenario(make_options(/*has_battery=*/true, GetParam())) {}

  void SetUp() override {
    host.remove_path(Slot::a);
    report_port_groups(host);
    report_port_groups(other_host);
    ASSERT_OK(array.run_for(3s));
  }

  std::optional<scsi::Outcome> write_through_b(ScriptedIscsiHost& sender) {
    return run_command([&]() -> auto& { return sender.write_block(Slot::b, 0, first_value); })
        .outcome;
  }

  void drain_b() {
    ASSERT_OK(administrator.wait_for_result(administrator.drain_controller(Slot::b)));
    ASSERT_OK(array.run_for(2s));
    ASSERT_EQ(write_through_b(other_host), scsi::outcomes::port_in_standby);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, AccessStates, testing::Range<uint64_t>(1, 5));

TEST_P(AccessStates, WritesAreHeldThroughATakeover) {
  array.cut_link(Link::mirror);
  ASSERT_OK(array.run_for(60ms));  // The session then ends before the heartbeat stalls.
  array.pause_controller(Slot::a);
  const Exchange& write = other_host.write_block(Slot::b, 1, first_value);
  EXPECT_EQ(write_through_b(host), scsi::outcomes::good);
  EXPECT_EQ(wait_for_state(write), State::succeeded);
}

TEST_P(AccessStates, EvictedControllerRedirectsOnlyAHostWithAnotherPath) {
  array.cut_link(Link::mirror);
  array.cut_link(Link::enclosure_b);
  ASSERT_OK(array.run_for(1s));
  EXPECT_EQ(write_through_b(other_host), scsi::outcomes::port_unavailable);
  const Exchange& write =
      run_command([&]() -> auto& { return host.write_block(Slot::b, 0, first_value); });
  EXPECT_EQ(write.state, State::pending);
  array.heal();
  EXPECT_EQ(wait_for_state(write, 10s), State::succeeded);
}

TEST_P(AccessStates, IsolatedControllerRedirectsAHostThatReturnsToTheRestartedPartner) {
  other_host.remove_path(Slot::a);
  a.kill();
  ASSERT_OK(array.run_for(1s));
  a.start();
  ASSERT_OK(array.wait_until_settled());
  array.cut_link(Link::mirror);
  array.cut_link(Link::enclosure_b);
  ASSERT_OK(array.run_for(1s));
  ASSERT_EQ(write_value(other_host, Slot::a, first_value), State::succeeded);
  EXPECT_EQ(write_through_b(other_host), scsi::outcomes::port_unavailable);
}

TEST_P(AccessStates, IsolatedControllerHoldsAWriteOfAHostThatNeverReturnedToThePartner) {
  other_host.remove_path(Slot::a);
  a.kill();
  ASSERT_OK(array.run_for(1s));
  a.start();
  ASSERT_OK(array.wait_until_settled());
  ASSERT_OK(array.run_for(6s));
  array.cut_link(Link::mirror);
  array.cut_link(Link::enclosure_b);
  ASSERT_OK(array.run_for(1s));
  const Exchange& write =
      run_command([&]() -> auto& { return other_host.write_block(Slot::b, 0, first_value); });
  array.heal();
  EXPECT_EQ(wait_for_state(write, 10s), State::succeeded);
}

TEST_P(AccessStates, IsolatedControllerRedirectsAHostThatLoggedInJustBeforeThePartnerFailed) {
  ASSERT_EQ(write_value(host, Slot::a, first_value), State::succeeded);
  a.kill();
  ASSERT_OK(array.run_for(1s));
  a.start();
  ASSERT_OK(array.wait_until_settled());
  array.cut_link(Link::mirror);
  array.cut_link(Link::enclosure_b);
  ASSERT_OK(array.run_for(1s));
  EXPECT_EQ(write_through_b(host), scsi::outcomes::port_unavailable);
}

TEST_P(AccessStates, IsolatedControllerEndsTheSessionOfAHostThatItNeverSawAtThePartner) {
  array.cut_link(Link::mirror);
  array.cut_link(Link::enclosure_b);
  const Exchange& read = host.read_block(Slot::b, 0);
  ASSERT_OK(array.run_for(1s));
  ASSERT_EQ(write_value(host, Slot::a, first_value), State::succeeded);
  EXPECT_EQ(wait_for_state(read, 5s), State::disconnected);
}

TEST_P(AccessStates, HostThatLogsInAtTheOwnerWhileTheMirrorLinkIsDownIsRedirected) {
  other_host.remove_path(Slot::b);
  ASSERT_OK(array.run_for(1s));
  array.cut_link(Link::mirror);
  ASSERT_OK(array.run_for(2s));
  ASSERT_EQ(write_value(host, Slot::a, first_value), State::succeeded);
  EXPECT_EQ(write_through_b(host), scsi::outcomes::port_unavailable);
}

TEST_P(AccessStates, InterruptedWriteEndsOnceItsHostLogsInAtTheOwner) {
  other_host.remove_path(Slot::b);
  ASSERT_EQ(write_through_b(host), scsi::outcomes::good);
  array.cut_link(Link::mirror);
  const Exchange& write = host.write_block(Slot::b, 0, first_value);
  ASSERT_EQ(wait_for_state(write, 1s), State::pending);
  ASSERT_EQ(write_value(host, Slot::a, second_value), State::succeeded);
  wait_for_state(write, 1s);
  EXPECT_EQ(write.outcome, scsi::outcomes::busy);
}

TEST_P(AccessStates, InterruptedWriteOfADrainedControllerEndsBesideAnUnconfirmedSession) {
  drain_b();
  ASSERT_EQ(write_value(host, Slot::a, first_value), State::succeeded);
  ASSERT_EQ(write_through_b(host), scsi::outcomes::good);
  array.cut_link(Link::mirror);
  const Exchange& write = host.write_block(Slot::b, 0, second_value);
  wait_for_state(write, 2s);
  EXPECT_EQ(write.outcome, scsi::outcomes::busy);
}

// No host counts as having another path between the end of the mirror session and the isolation.
TEST_P(AccessStates, OwnerEndsAStartedWriteIfItIsIsolatedDuringTheFencingRace) {
  report_port_groups(other_host, Slot::a);
  ASSERT_EQ(write_value(other_host, Slot::a, zero_value), State::succeeded);
  array.cut_link(Link::mirror);
  const Exchange& write = other_host.write_block(Slot::a, 0, first_value);
  ASSERT_OK(array.run_for(200ms));
  array.cut_link(Link::enclosure_a);
  wait_for_state(write, 1800ms);
  EXPECT_EQ(write.outcome, scsi::outcomes::busy);
}

TEST_P(AccessStates, DrainedControllerServesANewSessionAtOnce) {
  host.remove_path(Slot::b);
  drain_b();
  report_port_groups(host);
  EXPECT_EQ(write_through_b(host), scsi::outcomes::good);
}

TEST_P(AccessStates, DrainedControllerServesAHostWhoseOtherSessionIsSilent) {
  drain_b();
  array.cut_link(Link::hosts_a);
  ASSERT_OK(array.run_for(2500ms));
  EXPECT_EQ(write_through_b(other_host), scsi::outcomes::good);
}

TEST_P(AccessStates, SessionIsReportedAsSilentTenSecondsAfterItsLastInput) {
  ASSERT_EQ(write_through_b(host), scsi::outcomes::good);
  array.cut_link(Link::hosts_b);
  ASSERT_OK(array.run_for(10'500ms));
  const ArrayView view = array.get_controller(Slot::a).get_control_plane()->get_view();
  const auto& paths = view.controllers[to_index(Slot::b)].report.host_paths();
  EXPECT_EQ(std::ranges::count_if(paths, &wire::HostPath::is_silent), 2);
}

// Controller a is down when controller b loses the enclosure.
class LastControllerIsolation : public AccessStates {
 protected:
  void SetUp() override {
    AccessStates::SetUp();
    a.kill();
    ASSERT_OK(array.run_for(1s));
    array.cut_link(Link::mirror);
    array.cut_link(Link::enclosure_b);
  }

  void connect_host_networks() {
    array.get_network().add_separate_route(b.get_machine(), a.get_machine(), scripted_iscsi_port);
  }

  const Exchange& read_through_b() {
    return run_command([&]() -> auto& { return other_host.read_block(Slot::b, 0); });
  }

  void boot_partner() {
    a.start();
    ASSERT_OK(array.run_for(5s));
    ASSERT_EQ(write_value(other_host, Slot::a, first_value), State::succeeded);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LastControllerIsolation, testing::Range<uint64_t>(1, 3));

TEST_P(LastControllerIsolation, EndsAHeldReadOnceThePartnerHasBooted) {
  connect_host_networks();
  const Exchange& read = read_through_b();
  ASSERT_EQ(wait_for_state(read, 10s), State::pending);
  boot_partner();
  EXPECT_EQ(read.state, State::disconnected);
}

TEST_P(LastControllerIsolation, HoldsAReadWhileThePartnerIsIsolatedToo) {
  connect_host_networks();
  a.start();
  ASSERT_OK(array.wait_until([&] { return array.get_owner(1) == Slot::a; }, 5s));
  ASSERT_OK(array.run_for(100ms));
  array.cut_link(Link::enclosure_a);
  EXPECT_EQ(wait_for_state(read_through_b(), 10s), State::pending);
  EXPECT_GT(array.get_simulation().count_messages("the configuration may be out of date"), 0);
}

TEST_P(LastControllerIsolation, KnownIssueHoldsAReadIfItCannotReachThePartnersPortals) {
  boot_partner();
  const bool is_held = wait_for_state(read_through_b(), 10s) == State::pending;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_held), "is_held");
}

}  // namespace
}  // namespace dyad::sim
