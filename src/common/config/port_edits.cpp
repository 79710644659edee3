#include "common/config/port_edits.h"

#include <algorithm>
#include <map>

namespace dyad {
namespace {

// Returns the advertised addresses of all ports except the iSCSI ports of `edited_slot`.
std::set<Endpoint> list_other_addresses(const wire::ArrayConfig& config, Slot edited_slot) {
  std::set<Endpoint> addresses;
  const auto add_port = [&](const wire::PortConfig& port) {
    addresses.insert(*parse_endpoint(port.advertised_address()));
  };
  for (const wire::SlotConfig& slot : config.slots()) {
    std::ranges::for_each(slot.nvme_ports(), add_port);
    add_port(slot.mirror_port());
    add_port(slot.image_port());
    add_port(slot.management_port());
  }
  std::ranges::for_each(get_slot_config(config, get_partner(edited_slot)).iscsi_ports(), add_port);
  return addresses;
}

// Behind NAT, a listen address may be a wildcard, or the same on both controllers.
Status check_iscsi_ports(const std::vector<PortSpec>& ports, std::set<Endpoint> used_addresses) {
  if (ports.size() > max_iscsi_port_count) {
    return make_input_error("{} iSCSI ports exceed the limit of {} for a controller", ports.size(),
                            max_iscsi_port_count);
  }
  std::set<Endpoint> listen_addresses;
  for (const PortSpec& port : ports) {
    RETURN_IF_ERROR(reserve_address(port.advertised.value_or(port.listen), used_addresses));
    if (port.listen.port == 0 || !listen_addresses.insert(port.listen).second) {
      return make_input_error("listen address {} has port 0 or is used twice",
                              to_string(port.listen));
    }
  }
  return {};
}

std::map<uint32_t, PortSpec> assign_port_indexes(const wire::SlotConfig& slot,
                                                 std::vector<PortSpec> ports) {
  std::map<uint32_t, PortSpec> ports_by_index;
  for (int position = 0; position < slot.iscsi_ports_size(); ++position) {
    const Endpoint address = *parse_endpoint(slot.iscsi_ports(position).listen_address());
    if (const auto port = std::ranges::find(ports, address, &PortSpec::listen);
        port != ports.end()) {
      ports_by_index[get_iscsi_port_index(slot, position)] = *port;
      ports.erase(port);
    }
  }
  uint32_t port_index = 0;
  for (const PortSpec& port : ports) {
    while (!ports_by_index.try_emplace(port_index, port).second) {
      ++port_index;
    }
  }
  return ports_by_index;
}

}  // namespace

Status reserve_address(const Endpoint& address, std::set<Endpoint>& used_addresses) {
  if (address.host.find_first_not_of("0.:") == std::string::npos || address.port == 0) {
    return make_input_error("expected an address that other machines can connect to, not {}",
                            to_string(address));
  }
  return used_addresses.insert(address).second
             ? Status()
             : make_input_error("{} is used twice", to_string(address));
}

const wire::PortConfig* find_iscsi_port(const wire::SlotConfig& slot, uint32_t port_index) {
  for (int position = 0; position < slot.iscsi_ports_size(); ++position) {
    if (get_iscsi_port_index(slot, position) == port_index) {
      return &slot.iscsi_ports(position);
    }
  }
  return nullptr;
}

Status set_iscsi_ports(wire::ArrayConfig& config, Slot slot, const std::vector<PortSpec>& ports) {
  RETURN_IF_ERROR(check_iscsi_ports(ports, list_other_addresses(config, slot)));
  wire::SlotConfig& slot_config = *config.mutable_slots(static_cast<int>(slot));
  const std::map<uint32_t, PortSpec> ports_by_index = assign_port_indexes(slot_config, ports);
  slot_config.clear_iscsi_ports();
  for (const auto& [port_index, spec] : ports_by_index) {
    wire::PortConfig port = build_port_config(spec);
    if (std::cmp_not_equal(port_index, slot_config.iscsi_ports_size())) {
      port.set_port_index(port_index);
    }
    *slot_config.add_iscsi_ports() = std::move(port);
  }
  return {};
}

}  // namespace dyad
