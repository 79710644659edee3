// The rules for the addresses of ports, and pure edits of a controller's iSCSI ports.
#pragma once

#include <set>

#include "common/config/array_config.h"

namespace dyad {

// Adds `address` to `used_addresses`. Fails if peers could not connect to it, or if it is in use.
Status reserve_address(const Endpoint& address, std::set<Endpoint>& used_addresses);

// Returns the index of the iSCSI port at `position` in the list. It determines the port's identity,
// which hosts and their registrations store, and so never changes.
inline uint32_t get_iscsi_port_index(const wire::SlotConfig& slot, int position) {
  const wire::PortConfig& port = slot.iscsi_ports(position);
  return port.has_port_index() ? port.port_index() : static_cast<uint32_t>(position);
}
// Returns nullptr if no iSCSI port has `port_index`.
const wire::PortConfig* find_iscsi_port(const wire::SlotConfig& slot, uint32_t port_index);

}  // namespace dyad
