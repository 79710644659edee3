// The TCP connections that this controller has accepted. They belong to the I/O threads, which may
// close a descriptor at any time, so each use first checks that it still has the same addresses.
#pragma once

#include <map>

#include "common/io/endpoint.h"
#include "common/protocol/controller_report.pb.h"
#include "controller/portal_takeover/portal_addresses.h"

namespace dyad {

// The hosts of both endpoints are in the form of inet_ntop.
struct PortalConnection {
  Endpoint portal;
  Endpoint host;

  auto operator<=>(const PortalConnection&) const = default;
};

using ConnectionSet = std::set<PortalConnection>;
using ConnectionMessages = google::protobuf::RepeatedPtrField<wire::PortalConnections>;

ConnectionMessages encode_connections(const ConnectionSet& connections);
ConnectionSet decode_connections(const ConnectionMessages& messages);

class ConnectionTable {
 public:
  // Returns nullopt if the connection has already ended.
  std::optional<PortalConnection> add_connection(int descriptor);
  // These two apply to the open connections whose local address is in `addresses`.
  ConnectionSet list_connections(const AddressSet& addresses);
  // Each host gets its RST before this returns, and the connection's owner reads ECONNRESET.
  void reset_connections(const AddressSet& addresses);

 private:
  std::map<int, PortalConnection> connections_by_descriptor_;
};

}  // namespace dyad
