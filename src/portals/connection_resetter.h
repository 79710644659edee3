// Makes a host reset a connection whose server was another machine. The host answers a segment
// outside its window with its sequence numbers, and this machine's kernel, which does not know the
// connection, answers that with a valid reset.
#pragma once

#include <vector>

#include "common/base/file.h"
#include "common/portal_service/ip_address.h"

namespace dyad::portals {

// Both addresses have the same family.
struct HostConnection {
  IpAddress portal_address;
  uint16_t portal_port = 0;
  IpAddress host_address;
  uint16_t host_port = 0;
};

// Returns the IP packets for one attempt.
std::vector<std::vector<std::byte>> build_probe_packets(const HostConnection& connection);

class ConnectionResetter {
 public:
  static StatusOr<ConnectionResetter> open();

  // The portal's address must be local.
  void probe_connection(const HostConnection& connection) const;

 private:
  FileDescriptor ipv4_socket_;
  FileDescriptor ipv6_socket_;
};

}  // namespace dyad::portals
