#include "controller/portal_takeover/partner_connections.h"

#include <functional>

namespace dyad {

ConnectionMessages take_mailbox_part(ConnectionSet& connections) {
  // A connection takes at least one byte.
  for (size_t count = std::min(connections.size(), max_mailbox_connection_bytes);; count /= 2) {
    const auto end = std::next(connections.begin(), static_cast<ptrdiff_t>(count));
    wire::PortalReport part;
    *part.mutable_connections() = encode_connections({connections.begin(), end});
    if (part.ByteSizeLong() <= max_mailbox_connection_bytes) {
      connections.erase(connections.begin(), end);
      return part.connections();
    }
  }
}

// A live partner resets its connections to an adopted address, but its resets may not reach the
// hosts. So they stay listed.
void PartnerConnections::record_list(ConnectionSet connections,
                                     const AddressSet& served_addresses) {
  const auto is_served = [&](const PortalConnection& connection) {
    return served_addresses.contains(connection.portal.host);
  };
  std::erase_if(connections, is_served);
  std::erase_if(connections_, std::not_fn(is_served));
  connections_.merge(connections);
  recent_connections_.clear();
  expiry_time_.reset();
}

void PartnerConnections::record_part(const ConnectionSet& connections,
                                     const AddressSet& served_addresses, TimePoint now) {
  for (const PortalConnection& connection : connections) {
    if (!served_addresses.contains(connection.portal.host)) {
      connections_.insert(connection);
      recent_connections_.insert(connection);
    }
  }
  expiry_time_ = expiry_time_.value_or(now + mailbox_connection_lifetime);
  if (now >= *expiry_time_) {
    record_list(recent_connections_, served_addresses);
  }
}

}  // namespace dyad
