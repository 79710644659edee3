// A controller's request, validated, and its relation to this machine's network.
#pragma once

#include <map>
#include <set>

#include "common/protocol/portal_service.pb.h"
#include "portals/address_table.h"
#include "portals/connection_resetter.h"

namespace dyad::portals {

using Holder = wire::PortalRequest::Holder;

struct Request {
  std::map<IpAddress, Holder> own_addresses;
  std::set<IpAddress> partner_addresses;
  std::set<IpAddress> private_peer_addresses;
  std::set<IpAddress> addresses_to_adopt;  // A subset of partner_addresses.
  std::set<IpAddress> addresses_to_announce;
  std::vector<HostConnection> stale_connections;
  bool should_detect_duplicates = false;
};

StatusOr<Request> parse_request(const wire::PortalRequest& message);

// Returns nullptr unless the operating system has configured `address`.
const LocalAddress* find_configured_address(const std::vector<LocalAddress>& table,
                                            const IpAddress& address);
// Returns the interface of an own portal in the subnet of `partner_address`, with a carrier if
// there is one, or nullptr.
const Interface* find_adoption_interface(const Request& request,
                                         const std::vector<LocalAddress>& table,
                                         const IpAddress& partner_address);

// A network manager may remove an interface's addresses with its carrier. Adds each own address
// that only `previous_table` has to `table`, as one without a carrier.
void retain_removed_addresses(const Request& request,
                              const std::vector<LocalAddress>& previous_table,
                              std::vector<LocalAddress>& table);

// Fails, with the cause, unless this machine can adopt every address of the partner, and can
// withhold every own address without harm.
Status check_network(const Request& request, const std::vector<LocalAddress>& table);

}  // namespace dyad::portals
