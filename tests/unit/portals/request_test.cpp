#include "portals/request.h"

#include <gtest/gtest.h>

namespace dyad::portals {
namespace {

LocalAddress make_local_address(const char* text, uint32_t prefix_length) {
  return {.address = *parse_ip_address(text),
          .prefix_length = prefix_length,
          .interface = {.index = 2, .has_carrier = true, .resolves_neighbors = true}};
}

Request make_request(const char* own_address, const char* partner_address) {
  return {.own_addresses = {{*parse_ip_address(own_address), wire::PortalRequest::SELF}},
          .partner_addresses = {*parse_ip_address(partner_address)}};
}

TEST(PortalRequest, RefusesToAdoptAnAddressThatIsNotThePartners) {
  wire::PortalRequest message;
  message.add_partner_addresses("192.0.2.2");
  message.add_addresses_to_adopt("192.0.2.2");
  EXPECT_TRUE(parse_request(message).ok());
  message.add_addresses_to_adopt("192.0.2.3");
  EXPECT_FALSE(parse_request(message).ok());
}

TEST(PortalRequest, NeedsThePartnersAddressInTheSubnetOfAPortal) {
  const std::vector table{make_local_address("192.0.2.1", 25),
                          make_local_address("192.0.2.129", 25)};
  EXPECT_TRUE(check_network(make_request("192.0.2.1", "192.0.2.127"), table).ok());
  EXPECT_FALSE(check_network(make_request("192.0.2.1", "192.0.2.128"), table).ok());
}

TEST(PortalRequest, RefusesAPartnerAddressThatTheOperatingSystemHasConfigured) {
  std::vector table{make_local_address("192.0.2.1", 24), make_local_address("192.0.2.2", 32)};
  EXPECT_FALSE(check_network(make_request("192.0.2.1", "192.0.2.2"), table).ok());
  table.back().is_leased = true;
  EXPECT_TRUE(check_network(make_request("192.0.2.1", "192.0.2.2"), table).ok());
}

TEST(PortalRequest, RefusesAnIpv6AddressWithDuplicateDetection) {
  std::vector table{make_local_address("2001:db8::1", 64)};
  EXPECT_TRUE(check_network(make_request("2001:db8::1", "2001:db8::2"), table).ok());
  table.back().has_duplicate_detection = true;
  EXPECT_FALSE(check_network(make_request("2001:db8::1", "2001:db8::2"), table).ok());
}

}  // namespace
}  // namespace dyad::portals
