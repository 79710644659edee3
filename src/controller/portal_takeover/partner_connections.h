// The partner's TCP connections, which a takeover must reset. The mirror session carries the whole
// list. Without a session, the heartbeat mailbox carries it in successive parts.
#pragma once

#include "common/base/time.h"
#include "common/base/units.h"
#include "controller/portal_takeover/connection_table.h"

namespace dyad {

constexpr size_t max_mailbox_connection_bytes = kib;
// Much longer than the parts of the largest list take.
constexpr Duration mailbox_connection_lifetime = 60s;

// Removes the next part from `connections`, and returns it.
ConnectionMessages take_mailbox_part(ConnectionSet& connections);

class PartnerConnections {
 public:
  // `served_addresses` are those of the partner that this controller has adopted.
  void record_list(ConnectionSet connections, const AddressSet& served_addresses);
  void record_part(const ConnectionSet& connections, const AddressSet& served_addresses,
                   TimePoint now);
  // This controller has accepted a connection with the same endpoints.
  void remove_connection(const PortalConnection& connection) { connections_.erase(connection); }

  const ConnectionSet& get_connections() const { return connections_; }

 private:
  ConnectionSet connections_;
  // The parts that replace connections_ at expiry_time_.
  ConnectionSet recent_connections_;
  std::optional<TimePoint> expiry_time_;
};

}  // namespace dyad
