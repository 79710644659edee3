#include "controller/portal_takeover/takeover_policy.h"

#include <gtest/gtest.h>

namespace dyad {
namespace {

constexpr const char* own_address = "192.0.2.2";
constexpr const char* partner_address = "192.0.2.1";

// Controller b, after it has taken over from a dead controller a.
class TakeoverPolicyTest : public testing::Test {
 protected:
  TakeoverPolicyTest() {
    view_.controllers[1].report.set_serving(true);
    partner_.report.set_serving(true);
    partner_portals_.set_state(wire::PortalReport::READY);
  }

  wire::PortalRequest plan_request() const {
    return plan_portal_request(view_, {.own = {own_address}, .partner = {partner_address}},
                               network_);
  }
  bool should_adopt() const { return plan_request().addresses_to_adopt_size() == 1; }

  ArrayView view_{.local_slot = Slot::b,
                  .state = RedundancyState::solo,
                  .enclosure_reachable = true,
                  .volumes = {{1, {.owner = Slot::b}}}};
  ControllerView& partner_ = view_.controllers[0];
  wire::PortalReport& partner_portals_ = *partner_.report.mutable_portals();
  wire::PortalReply network_;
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

TEST_F(TakeoverPolicyTest, KeepsAnAddressUntilTheArrayIsRedundant) {
  network_.add_adopted_addresses(partner_address);
  partner_.online = view_.mirror_connected = true;
  view_.state = RedundancyState::resyncing;
  EXPECT_TRUE(should_adopt());
  view_.state = RedundancyState::redundant;
  EXPECT_FALSE(should_adopt());
  partner_portals_.add_unreachable_addresses(partner_address);
  EXPECT_TRUE(should_adopt());
}

TEST_F(TakeoverPolicyTest, KeepsAnAddressInIsolationUntilThePartnerIsHeard) {
  network_.add_adopted_addresses(partner_address);
  view_.enclosure_reachable = false;
  EXPECT_TRUE(should_adopt());
  EXPECT_EQ(plan_request().own_addresses(0).holder(), wire::PortalRequest::UNKNOWN);
  network_.add_withheld_addresses(own_address);
  EXPECT_FALSE(should_adopt());
}

}  // namespace
}  // namespace dyad
