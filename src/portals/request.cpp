#include "portals/request.h"

#include <algorithm>

namespace dyad::portals {
namespace {

Status parse_addresses(const google::protobuf::RepeatedPtrField<std::string>& texts,
                       std::set<IpAddress>& addresses) {
  for (const std::string& text : texts) {
    ASSIGN_OR_RETURN(const IpAddress address, parse_ip_address(text));
    addresses.insert(address);
  }
  return {};
}

Status parse_connections(const wire::PortalConnections& group, Request& request) {
  ASSIGN_OR_RETURN(const IpAddress portal_address, parse_ip_address(group.portal_address()));
  ASSIGN_OR_RETURN(const IpAddress host_address, parse_ip_address(group.host_address()));
  if (host_address.family == portal_address.family && host_address.is_global_unicast()) {
    for (const uint32_t host_port : group.host_ports()) {
      request.stale_connections.push_back({portal_address,
                                           static_cast<uint16_t>(group.portal_port()), host_address,
                                           static_cast<uint16_t>(host_port)});
    }
  }
  return {};
}

// Returns the source address that the routes choose for `destination`. It sends nothing.
IpAddress find_source_address(const IpAddress& destination) {
  constexpr uint16_t discard_port = 9;
  const FileDescriptor socket(::socket(destination.family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_storage address = destination.to_socket_address(discard_port);
  socklen_t length = sizeof(address);
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  return ::connect(socket.get(), generic_address, length) == 0 &&
                 ::getsockname(socket.get(), generic_address, &length) == 0
             ? get_ip_address(address)
             : IpAddress();
}

Status check_own_address(const std::vector<LocalAddress>& table, const IpAddress& address) {
  const LocalAddress* entry = find_configured_address(table, address);
  if (entry == nullptr || !entry->interface.resolves_neighbors) {
    return make_input_error("{} is not configured on an Ethernet interface", to_string(address));
  }
  // After a reboot, the kernel would find the address at the partner, and disable it for good.
  if (entry->has_duplicate_detection) {
    return make_input_error("{} is not configured with the flag nodad", to_string(address));
  }
  return {};
}

}  // namespace

StatusOr<Request> parse_request(const wire::PortalRequest& message) {
  Request request;
  request.should_detect_duplicates = message.should_detect_duplicates();
  for (const wire::PortalRequest::OwnAddress& entry : message.own_addresses()) {
    ASSIGN_OR_RETURN(const IpAddress address, parse_ip_address(entry.address()));
    request.own_addresses[address] = entry.holder();
  }
  RETURN_IF_ERROR(parse_addresses(message.partner_addresses(), request.partner_addresses));
  RETURN_IF_ERROR(
      parse_addresses(message.private_peer_addresses(), request.private_peer_addresses));
  RETURN_IF_ERROR(parse_addresses(message.addresses_to_adopt(), request.addresses_to_adopt));
  RETURN_IF_ERROR(parse_addresses(message.addresses_to_announce(), request.addresses_to_announce));
  if (!std::ranges::includes(request.partner_addresses, request.addresses_to_adopt)) {
    return make_input_error("addresses_to_adopt is not a subset of partner_addresses");
  }
  for (const wire::PortalConnections& group : message.stale_connections()) {
    RETURN_IF_ERROR(parse_connections(group, request));
  }
  return request;
}

const LocalAddress* find_configured_address(const std::vector<LocalAddress>& table,
                                            const IpAddress& address) {
  const auto entry = std::ranges::find_if(table, [&](const LocalAddress& candidate) {
    return candidate.address == address && !candidate.is_leased;
  });
  return entry != table.end() ? &*entry : nullptr;
}

const Interface* find_adoption_interface(const Request& request,
                                         const std::vector<LocalAddress>& table,
                                         const IpAddress& partner_address) {
  const Interface* interface = nullptr;
  for (const LocalAddress& entry : table) {
    if (request.own_addresses.contains(entry.address) &&
        entry.address.shares_prefix(partner_address, entry.prefix_length) &&
        (interface == nullptr || (!interface->has_carrier && entry.interface.has_carrier))) {
      interface = &entry.interface;
    }
  }
  return interface;
}

void retain_removed_addresses(const Request& request,
                              const std::vector<LocalAddress>& previous_table,
                              std::vector<LocalAddress>& table) {
  for (const auto& [address, holder] : request.own_addresses) {
    const LocalAddress* previous_entry = find_configured_address(previous_table, address);
    if (previous_entry != nullptr && find_configured_address(table, address) == nullptr) {
      table.emplace_back(*previous_entry).interface.has_carrier = false;
    }
  }
}

Status check_network(const Request& request, const std::vector<LocalAddress>& table) {
  for (const auto& [address, holder] : request.own_addresses) {
    RETURN_IF_ERROR(check_own_address(table, address));
  }
  for (const IpAddress& address : request.partner_addresses) {
    if (find_configured_address(table, address) != nullptr) {
      return make_input_error("the partner's address {} is configured on this machine",
                              to_string(address));
    }
    if (find_adoption_interface(request, table, address) == nullptr) {
      return make_input_error("no portal is in the subnet of the partner's address {}",
                              to_string(address));
    }
  }
  for (const IpAddress& peer : request.private_peer_addresses) {
    if (const IpAddress source = find_source_address(peer);
        request.own_addresses.contains(source)) {
      return make_input_error("the private link to {} uses the portal address {}", to_string(peer),
                              to_string(source));
    }
  }
  return {};
}

}  // namespace dyad::portals
