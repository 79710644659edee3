#include "controller/portal_takeover/partner_connections.h"

#include <gtest/gtest.h>

namespace dyad {
namespace {

PortalConnection make_connection(int host_index, uint16_t host_port) {
  return {.portal = {"2001:db8::1", 4420},
          .host = {fmt::format("2001:db8:1::{:x}", host_index + 1), host_port}};
}

TEST(PartnerConnections, ReceivesALargeListThroughTheMailbox) {
  ConnectionSet expected_connections;
  for (uint16_t index = 0; index < 2048; ++index) {
    expected_connections.insert(make_connection(index % 256, 40000 + index));
  }
  PartnerConnections partner;
  for (ConnectionSet unsent_connections = expected_connections; !unsent_connections.empty();) {
    wire::PortalReport report;
    *report.mutable_connections() = take_mailbox_part(unsent_connections);
    ASSERT_FALSE(report.connections().empty());
    EXPECT_LE(report.ByteSizeLong(), max_mailbox_connection_bytes);
    partner.record_part(decode_connections(report.connections()), {}, TimePoint());
  }
  EXPECT_TRUE(partner.get_connections() == expected_connections);
}

TEST(PartnerConnections, RemovesAConnectionThatNoRecentPartHas) {
  const ConnectionSet open_connections{make_connection(0, 40001)};
  PartnerConnections partner;
  partner.record_list({make_connection(0, 40000)}, {});
  partner.record_part(open_connections, {}, TimePoint());
  EXPECT_EQ(partner.get_connections().size(), 2);
  partner.record_part(open_connections, {}, TimePoint() + mailbox_connection_lifetime);
  EXPECT_TRUE(partner.get_connections() == open_connections);
}

}  // namespace
}  // namespace dyad
