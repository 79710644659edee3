#include "controller/portal_takeover/takeover_policy.h"

#include <gtest/gtest.h>

#include "controller/frontend/common/front_end.h"

namespace dyad {
namespace {

constexpr const char* own_address = "192.0.2.2";
constexpr const char* partner_address = "192.0.2.1";

// Controller b, after it has taken over from a dead controller a.
class TakeoverPolicyTest : public testing::Test {
 protected:
  TakeoverPolicyTest() {
    config_->add_slots();
    config_->add_slots();
    local_report_.set_serving(true);
    adopted_path_.set_port_index(first_adopted_port_index);
    local_report_.mutable_portals()->set_state(wire::PortalReport::READY);
    partner_.report.set_serving(true);
    partner_portals_.set_state(wire::PortalReport::READY);
  }

  wire::PortalRequest plan_request() {
    return plan_portal_request(view_, {.own = {own_address}, .partner = {partner_address}},
                               network_, state_, now_);
  }
  bool should_adopt() { return plan_request().addresses_to_adopt_size() == 1; }
  // Polls now, and again after `duration`.
  bool should_adopt_after(Duration duration) {
    plan_request();
    now_ += duration;
    return should_adopt();
  }
  void adopt_address() {
    ASSERT_TRUE(should_adopt());
    network_.add_adopted_addresses(partner_address);
  }
  void connect_partner() {
    partner_.online = view_.mirror_connected = true;
    view_.state = RedundancyState::redundant;
  }

  std::shared_ptr<wire::ArrayConfig> config_ = std::make_shared<wire::ArrayConfig>();
  ArrayView view_{.local_slot = Slot::b,
                  .config = config_,
                  .state = RedundancyState::solo,
                  .enclosure_reachable = true,
                  .volumes = {{1, {.owner = Slot::b}}}};
  ControllerView& partner_ = view_.controllers[0];
  wire::PortalReport& partner_portals_ = *partner_.report.mutable_portals();
  wire::ControllerReport& local_report_ = view_.controllers[1].report;
  wire::HostPath& adopted_path_ = *local_report_.add_host_paths();
  wire::PortalReply network_;
  AdoptionState state_;
  TimePoint now_;
};

TEST_F(TakeoverPolicyTest, AnnouncesOnlyAnAddressThatHasBeenAdded) {
  EXPECT_TRUE(should_adopt());
  EXPECT_EQ(plan_request().addresses_to_announce_size(), 0);
  network_.add_adopted_addresses(partner_address);
  EXPECT_EQ(plan_request().addresses_to_announce_size(), 1);
}

TEST_F(TakeoverPolicyTest, AdoptsNothingBeforeItOwnsEveryVolume) {
  view_.volumes[2] = {};
  EXPECT_FALSE(should_adopt());
}

TEST_F(TakeoverPolicyTest, AdoptsNothingWhileThePartnersMailboxAdvances) {
  partner_.online = true;
  EXPECT_FALSE(should_adopt());
}

TEST_F(TakeoverPolicyTest, AdoptsNothingFromAPartnerThatCannotWithhold) {
  partner_portals_.set_state(wire::PortalReport::FAILED);
  EXPECT_FALSE(should_adopt());
}

TEST_F(TakeoverPolicyTest, UsesTheStoredReadinessIfThePartnersMailboxIsEmpty) {
  partner_.report.Clear();
  EXPECT_FALSE(should_adopt());
  config_->mutable_slots(0)->set_can_withhold_portals(true);
  EXPECT_TRUE(should_adopt());
}

TEST_F(TakeoverPolicyTest, KeepsAnAddressUntilThePartnerCanServeIt) {
  adopt_address();
  partner_.online = true;
  EXPECT_TRUE(should_adopt_after(60s));
  view_.mirror_connected = true;
  partner_.report.set_serving(false);
  EXPECT_TRUE(should_adopt_after(60s));
  partner_.report.set_serving(true);
  partner_portals_.add_unreachable_addresses(partner_address);
  EXPECT_TRUE(should_adopt_after(60s));
  partner_portals_.clear_unreachable_addresses();
  EXPECT_TRUE(should_adopt_after(address_return_delay - 1ms));
  EXPECT_FALSE(should_adopt_after(1ms));
}

TEST_F(TakeoverPolicyTest, ReturnsAnAddressWithoutAMirrorSessionIfHostsHaveOtherPaths) {
  adopt_address();
  local_report_.add_host_paths();
  EXPECT_TRUE(should_adopt_after(60s));
  partner_.online = true;
  partner_portals_.add_unreachable_addresses(partner_address);
  EXPECT_TRUE(should_adopt_after(60s));
  partner_portals_.clear_unreachable_addresses();
  EXPECT_TRUE(should_adopt_after(address_return_delay - 1ms));
  EXPECT_FALSE(should_adopt_after(1ms));
}

TEST_F(TakeoverPolicyTest, ReturnsAnAddressWithoutAMirrorSessionIfNoHostReachesTheHolder) {
  adopt_address();
  adopted_path_.set_is_silent(true);
  EXPECT_TRUE(should_adopt_after(60s));
  partner_.online = true;
  EXPECT_TRUE(should_adopt_after(address_return_delay - 1ms));
  EXPECT_FALSE(should_adopt_after(1ms));
}

TEST_F(TakeoverPolicyTest, KeepsAnAddressWithoutAMirrorSessionForASinglePathHost) {
  adopt_address();
  partner_.online = true;
  wire::HostPath& own_path = *local_report_.add_host_paths();
  own_path.set_host_id(adopted_path_.host_id() + 1);
  EXPECT_TRUE(should_adopt_after(60s));
  own_path.set_host_id(adopted_path_.host_id());
  adopted_path_.set_lacks_multipath(true);
  EXPECT_TRUE(should_adopt_after(60s));
}

TEST_F(TakeoverPolicyTest, WaitsWithoutAMirrorSessionForAHostThatHasNoPath) {
  adopt_address();
  partner_.online = true;
  local_report_.clear_host_paths();
  local_report_.add_pathless_host_ids(1);
  EXPECT_TRUE(should_adopt_after(host_reconnect_timeout - 1ms));
  EXPECT_FALSE(should_adopt_after(1ms));
}

TEST_F(TakeoverPolicyTest, KeepsANeededAddressWithoutAMirrorSessionIfThePartnerCannotWithholdIt) {
  adopt_address();
  partner_.online = true;
  partner_portals_.set_state(wire::PortalReport::FAILED);
  local_report_.clear_host_paths();
  EXPECT_TRUE(should_adopt_after(address_return_delay - 1ms));
  local_report_.add_host_paths()->set_port_index(first_adopted_port_index);
  EXPECT_TRUE(should_adopt_after(60s));
  connect_partner();
  EXPECT_FALSE(should_adopt());
}

TEST_F(TakeoverPolicyTest, AdoptsAnAddressAgainAfterTheServiceHasLostItsLease) {
  adopt_address();
  partner_.online = true;
  network_.Clear();
  EXPECT_TRUE(should_adopt_after(60s));
}

TEST_F(TakeoverPolicyTest, IgnoresAShortLossOfTheCarrier) {
  connect_partner();
  for (int flap_index = 0; flap_index < 5; ++flap_index) {
    partner_portals_.add_unreachable_addresses(partner_address);
    EXPECT_FALSE(should_adopt_after(400ms));
    partner_portals_.clear_unreachable_addresses();
    EXPECT_FALSE(should_adopt_after(400ms));
  }
  partner_portals_.add_unreachable_addresses(partner_address);
  EXPECT_TRUE(should_adopt_after(carrier_loss_delay));
}

TEST_F(TakeoverPolicyTest, IgnoresTheLossOfBothControllersCarriers) {
  connect_partner();
  partner_portals_.add_unreachable_addresses(partner_address);
  network_.add_unreachable_addresses(own_address);
  EXPECT_FALSE(should_adopt_after(60s));
  network_.clear_unreachable_addresses();
  EXPECT_FALSE(should_adopt_after(carrier_loss_delay - 1ms));
  EXPECT_TRUE(should_adopt_after(1ms));
}

TEST_F(TakeoverPolicyTest, KeepsAnAddressWithoutACarrierWhenTakeoverIsTurnedOff) {
  adopt_address();
  connect_partner();
  partner_portals_.add_unreachable_addresses(partner_address);
  partner_portals_.set_state(wire::PortalReport::OFF);
  local_report_.mutable_portals()->set_state(wire::PortalReport::OFF);
  EXPECT_TRUE(should_adopt_after(60s));
}

TEST_F(TakeoverPolicyTest, DelaysTheReturnForALimitedTimeWhileHostsConnect) {
  adopt_address();
  connect_partner();
  for (const TimePoint deadline = now_ + host_reconnect_timeout; now_ + 1s < deadline;) {
    state_.last_connection_time = now_;
    EXPECT_TRUE(should_adopt_after(1s));
  }
  EXPECT_FALSE(should_adopt_after(1s));
}

TEST_F(TakeoverPolicyTest, KeepsTheLastPathsOfAHostThatReconnectsAfterAnEarlierMove) {
  connect_partner();
  partner_.report.add_host_paths()->set_host_id(1);
  partner_portals_.add_adopted_addresses(own_address);
  EXPECT_FALSE(should_adopt());
  partner_portals_.clear_adopted_addresses();
  partner_portals_.add_unreachable_addresses(partner_address);
  EXPECT_FALSE(should_adopt_after(5s));
  local_report_.add_host_paths()->set_host_id(1);
  EXPECT_TRUE(should_adopt());
}

TEST_F(TakeoverPolicyTest, YieldsAnAddressInLastingIsolationIfItsOwnerAnswersForIt) {
  adopt_address();
  view_.enclosure_reachable = false;
  EXPECT_TRUE(should_adopt_after(address_return_delay - 1ms));
  EXPECT_FALSE(plan_request().should_detect_duplicates());
  EXPECT_TRUE(should_adopt_after(1ms));
  EXPECT_TRUE(plan_request().should_detect_duplicates());
  network_.add_duplicate_addresses(partner_address);
  EXPECT_FALSE(should_adopt());
  network_.Clear();
  EXPECT_FALSE(should_adopt_after(60s));

  view_.enclosure_reachable = true;
  EXPECT_TRUE(should_adopt());
  EXPECT_FALSE(plan_request().should_detect_duplicates());
}

TEST_F(TakeoverPolicyTest, KeepsAnAddressInIsolationUntilThePartnerIsHeard) {
  adopt_address();
  view_.enclosure_reachable = false;
  EXPECT_TRUE(should_adopt());
  EXPECT_EQ(plan_request().own_addresses(0).holder(), wire::PortalRequest::UNKNOWN);
  network_.add_withheld_addresses(own_address);
  EXPECT_FALSE(should_adopt());
}

}  // namespace
}  // namespace dyad
