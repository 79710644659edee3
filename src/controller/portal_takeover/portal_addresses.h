// The IP addresses of a configuration that take part in a portal takeover.
#pragma once

#include <set>

#include "common/config/array_config.h"

namespace dyad {

// IP addresses, in the form of inet_ntop.
using AddressSet = std::set<std::string>;

struct PortalAddresses {
  AddressSet own;
  AddressSet partner;
  AddressSet private_peers;  // The enclosure, and the partner's mirror and image ports.
};

// `host` is that of an Endpoint.
std::string normalize_address(const std::string& host);

// Fails, with the cause, if the configuration excludes a takeover. All addresses move or none,
// because a host that leaves one dead path may choose another of the same controller.
StatusOr<PortalAddresses> list_portal_addresses(const wire::ArrayConfig& config, Slot local_slot,
                                                const Endpoint& enclosure);

// Removes the addresses at which their controller no longer has a portal in `config`.
void remove_unused_addresses(PortalAddresses& addresses, const wire::ArrayConfig& config,
                             Slot local_slot);

// Returns each spelling of `addresses` in the advertised portals of `slot`.
std::set<std::string> list_address_spellings(const wire::ArrayConfig& config, Slot slot,
                                             const AddressSet& addresses);

}  // namespace dyad
