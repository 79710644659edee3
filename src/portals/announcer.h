// Sends and receives announcements: gratuitous ARP requests and unsolicited neighbor
// advertisements.
#pragma once

#include "common/base/file.h"
#include "portals/address_table.h"

namespace dyad::portals {

struct Announcement {
  IpAddress address;
  MacAddress mac_address{};
};

class Announcer {
 public:
  static StatusOr<Announcer> open();

  void announce_address(const IpAddress& address, const Interface& interface) const;
  // Returns a bounded number of those that have arrived since the previous call.
  std::vector<Announcement> receive_announcements() const;

 private:
  FileDescriptor arp_socket_;
  FileDescriptor icmp_socket_;
};

}  // namespace dyad::portals
