#include "controller/portal_takeover/portal_addresses.h"

#include "common/portal_service/ip_address.h"

namespace dyad {
namespace {

constexpr uint32_t portal_takeover_format_level = 3;

std::vector<wire::PortConfig> list_portals(const wire::SlotConfig& slot) {
  std::vector<wire::PortConfig> portals(slot.nvme_ports().begin(), slot.nvme_ports().end());
  portals.insert(portals.end(), slot.iscsi_ports().begin(), slot.iscsi_ports().end());
  return portals;
}

std::string get_host(const std::string& endpoint_text) {
  return parse_endpoint(endpoint_text).value_or(Endpoint()).host;
}

Status check_portal(const wire::PortConfig& portal, const AddressSet& other_addresses) {
  ASSIGN_OR_RETURN(const IpAddress address, parse_ip_address(get_host(portal.listen_address())));
  if (!address.is_global_unicast()) {
    return make_input_error("the portal {} has a loopback, wildcard or link-local address",
                            portal.listen_address());
  }
  if (portal.listen_address() != portal.advertised_address()) {
    return make_input_error("the portal {} is advertised as {}", portal.listen_address(),
                            portal.advertised_address());
  }
  if (other_addresses.contains(to_string(address))) {
    return make_input_error("the address {} does not serve only one controller's portals",
                            to_string(address));
  }
  return {};
}

}  // namespace

std::string normalize_address(const std::string& host) {
  return to_string(parse_ip_address(host).value_or(IpAddress()));
}

StatusOr<PortalAddresses> list_portal_addresses(const wire::ArrayConfig& config, Slot local_slot,
                                                const Endpoint& enclosure) {
  if (config.format_level() < portal_takeover_format_level) {
    return make_input_error("it needs format level {}", portal_takeover_format_level);
  }
  AddressSet other_addresses{normalize_address(enclosure.host)};
  for (const wire::SlotConfig& slot : config.slots()) {
    for (const auto* port : {&slot.mirror_port(), &slot.image_port(), &slot.management_port()}) {
      other_addresses.insert(normalize_address(get_host(port->listen_address())));
      other_addresses.insert(normalize_address(get_host(port->advertised_address())));
    }
  }
  const wire::SlotConfig& partner = get_slot_config(config, get_partner(local_slot));
  PortalAddresses addresses{
      .private_peers = {normalize_address(enclosure.host),
                        normalize_address(get_host(partner.mirror_port().advertised_address())),
                        normalize_address(get_host(partner.image_port().advertised_address()))}};
  for (const Slot slot : all_slots) {
    AddressSet& slot_addresses = slot == local_slot ? addresses.own : addresses.partner;
    for (const wire::PortConfig& portal : list_portals(get_slot_config(config, slot))) {
      RETURN_IF_ERROR(check_portal(portal, other_addresses));
      slot_addresses.insert(normalize_address(get_host(portal.listen_address())));
    }
    other_addresses.insert(slot_addresses.begin(), slot_addresses.end());
  }
  return addresses;
}

void remove_unused_addresses(PortalAddresses& addresses, const wire::ArrayConfig& config,
                             Slot local_slot) {
  for (const Slot slot : all_slots) {
    std::erase_if(slot == local_slot ? addresses.own : addresses.partner,
                  [&](const std::string& address) {
                    return list_address_spellings(config, slot, {address}).empty();
                  });
  }
}

std::set<std::string> list_address_spellings(const wire::ArrayConfig& config, Slot slot,
                                             const AddressSet& addresses) {
  std::set<std::string> spellings;
  for (const wire::PortConfig& portal : list_portals(get_slot_config(config, slot))) {
    if (std::string host = get_host(portal.advertised_address());
        addresses.contains(normalize_address(host))) {
      spellings.insert(std::move(host));
    }
  }
  return spellings;
}

}  // namespace dyad
