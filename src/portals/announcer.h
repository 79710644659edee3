// Sends and receives announcements: gratuitous ARP requests and unsolicited neighbor
// advertisements.
#pragma once

#include "common/base/file.h"
#include "portals/address_table.h"

namespace dyad::portals {

struct Announcement {
  IpAddress address;
  MacAddress mac_address{};
  bool is_solicited = false;  // It may answer solicit_address, and claims nothing.
};

class Announcer {
 public:
  static StatusOr<Announcer> open();

  void announce_address(const IpAddress& address, const Interface& interface) const;
  // Announces that another machine, with `owner_mac_address`, has `address`.
  void announce_remote_address(const IpAddress& address, int interface_index,
                               const MacAddress& owner_mac_address) const;
  // Asks other machines whether they have `address`. It changes no host's entry for it.
  void solicit_address(const IpAddress& address, const Interface& interface) const;
  // Returns a bounded number of those that have arrived since the previous call.
  std::vector<Announcement> receive_announcements() const;

 private:
  // `ipv6_source` must be local or unspecified.
  void send_announcement(const Announcement& announcement, int interface_index,
                         const IpAddress& ipv6_source) const;

  FileDescriptor arp_socket_;
  FileDescriptor icmp_socket_;
};

}  // namespace dyad::portals
