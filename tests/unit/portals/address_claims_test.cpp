#include "portals/address_claims.h"

#include <gtest/gtest.h>

namespace dyad::portals {
namespace {

class AddressClaimsTest : public testing::Test {
 protected:
  void send_request(Holder holder) { claims_.record_request({{address_, holder}}, now_); }
  void receive_announcement() { claims_.record_announcement(address_, now_); }
  bool is_withheld() const { return claims_.list_withheld_addresses(now_).contains(address_); }

  const IpAddress address_ = *parse_ip_address("192.0.2.1");
  TimePoint now_;
  AddressClaims claims_;
};

TEST_F(AddressClaimsTest, AnswersAgainOnceAnnouncementsAndRequestsStop) {
  send_request(wire::PortalRequest::PARTNER);
  EXPECT_TRUE(is_withheld());
  now_ += request_timeout;
  EXPECT_FALSE(is_withheld());
  receive_announcement();
  EXPECT_TRUE(is_withheld());
  now_ += claim_duration;
  EXPECT_FALSE(is_withheld());
}

TEST_F(AddressClaimsTest, IgnoresAnnouncementsWhileALiveControllerHoldsTheAddress) {
  send_request(wire::PortalRequest::SELF);
  receive_announcement();
  EXPECT_FALSE(is_withheld());
  claims_.record_disconnection();
  receive_announcement();
  EXPECT_TRUE(is_withheld());
}

TEST_F(AddressClaimsTest, IgnoresTheStaleRequestOfAResumedController) {
  send_request(wire::PortalRequest::SELF);
  now_ += confirmation_duration;
  receive_announcement();
  send_request(wire::PortalRequest::SELF);
  EXPECT_TRUE(is_withheld());
}

TEST_F(AddressClaimsTest, AnswersAtOnceWhenThePartnerHasReleasedTheAddress) {
  send_request(wire::PortalRequest::PARTNER);
  receive_announcement();
  send_request(wire::PortalRequest::SELF);
  EXPECT_FALSE(is_withheld());
}

}  // namespace
}  // namespace dyad::portals
