#include "controller/portal_takeover/portal_addresses.h"

#include <gtest/gtest.h>

namespace dyad {
namespace {

class PortalAddressesTest : public testing::Test {
 protected:
  PortalAddressesTest() {
    config_.set_format_level(3);
    for (const std::string number : {"1", "2"}) {
      wire::SlotConfig& slot = *config_.add_slots();
      *slot.add_nvme_ports() = build_port_config({{"192.0.2." + number, 4420}});
      *slot.add_iscsi_ports() = build_port_config({{"2001:DB8:0::" + number, 3260}});
      for (auto* port : {slot.mutable_mirror_port(), slot.mutable_image_port(),
                         slot.mutable_management_port()}) {
        *port = build_port_config({{"198.51.100." + number, 7000}});
      }
    }
  }

  StatusOr<PortalAddresses> list_addresses() const {
    return list_portal_addresses(config_, Slot::b, {"198.51.100.3", 7000});
  }

  wire::ArrayConfig config_;
};

TEST_F(PortalAddressesTest, NormalizesTheAddressesOfBothProtocols) {
  EXPECT_EQ(list_addresses()->partner, (AddressSet{"192.0.2.1", "2001:db8::1"}));
  EXPECT_EQ(list_address_spellings(config_, Slot::a, {"2001:db8::1"}), AddressSet{"2001:DB8:0::1"});
}

TEST_F(PortalAddressesTest, NeedsFormatLevel3) {
  config_.set_format_level(2);
  EXPECT_FALSE(list_addresses().ok());
}

TEST_F(PortalAddressesTest, RefusesAnAddressThatIsNotOnlyOneControllersPortal) {
  for (const char* host :
       {"127.0.0.1", "::1", "0.0.0.0", "fe80::1", "198.51.100.1", "198.51.100.3", "192.0.2.2"}) {
    *config_.mutable_slots(0)->mutable_nvme_ports(0) = build_port_config({{host, 4421}});
    EXPECT_FALSE(list_addresses().ok()) << host;
  }
}

TEST_F(PortalAddressesTest, RefusesAPortalBehindAProxy) {
  config_.mutable_slots(0)->mutable_nvme_ports(0)->set_advertised_address("203.0.113.1:4420");
  EXPECT_FALSE(list_addresses().ok());
}

}  // namespace
}  // namespace dyad
