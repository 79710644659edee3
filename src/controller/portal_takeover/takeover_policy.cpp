#include "controller/portal_takeover/takeover_policy.h"

#include <algorithm>

namespace dyad {
namespace {

bool contains_address(const google::protobuf::RepeatedPtrField<std::string>& addresses,
                      const std::string& address) {
  return std::ranges::find(addresses, address) != addresses.end();
}

const ControllerView& get_partner_view(const ArrayView& view) {
  return view.controllers[to_index(get_partner(view.local_slot))];
}

bool is_listening(const ArrayView& view) {
  return view.controllers[to_index(view.local_slot)].report.serving();
}

bool is_sole_survivor(const ArrayView& view) {
  return !get_partner_view(view).online && view.enclosure_reachable && is_listening(view) &&
         std::ranges::all_of(view.volumes, [&](const auto& entry) {
           return entry.second.owner == view.local_slot;
         });
}

// Without a mirror session, only the partner's announcements show that hosts can reach it.
wire::PortalRequest::Holder find_holder(const ArrayView& view, const std::string& own_address) {
  if (!view.mirror_connected) {
    return is_sole_survivor(view) ? wire::PortalRequest::SELF : wire::PortalRequest::UNKNOWN;
  }
  return contains_address(get_partner_view(view).report.portals().adopted_addresses(), own_address)
             ? wire::PortalRequest::PARTNER
             : wire::PortalRequest::SELF;
}

bool should_adopt(const ArrayView& view, const wire::PortalReply& network,
                  const std::string& partner_address) {
  // An isolated controller cannot read that it is fenced, but it hears the winner's announcements.
  if (!view.enclosure_reachable && !view.mirror_connected &&
      !network.withheld_addresses().empty()) {
    return false;
  }
  const ControllerView& partner = get_partner_view(view);
  const wire::PortalReport& portals = partner.report.portals();
  const bool is_requested =
      view.mirror_connected && contains_address(portals.unreachable_addresses(), partner_address);
  // A partner that is not READY could not withhold the address when it returns.
  if (portals.state() == wire::PortalReport::READY && is_listening(view) &&
      (is_requested || is_sole_survivor(view))) {
    return true;
  }
  const bool cannot_withhold =
      portals.state() == wire::PortalReport::OFF || portals.state() == wire::PortalReport::FAILED;
  const bool has_returned = partner.online && partner.report.serving() &&
                            (view.state == RedundancyState::redundant || cannot_withhold);
  return contains_address(network.adopted_addresses(), partner_address) && !has_returned;
}

}  // namespace

wire::PortalRequest plan_portal_request(const ArrayView& view, const PortalAddresses& addresses,
                                        const wire::PortalReply& network) {
  wire::PortalRequest request;
  for (const std::string& address : addresses.own) {
    wire::PortalRequest::OwnAddress& entry = *request.add_own_addresses();
    entry.set_address(address);
    entry.set_holder(find_holder(view, address));
  }
  for (const std::string& address : addresses.private_peers) {
    request.add_private_peer_addresses(address);
  }
  for (const std::string& address : addresses.partner) {
    request.add_partner_addresses(address);
    if (should_adopt(view, network, address)) {
      request.add_addresses_to_adopt(address);
      // The controller can listen on an address once it is added. Until then a host would be
      // refused, and an iSCSI host would wait for 3 s more.
      if (contains_address(network.adopted_addresses(), address)) {
        request.add_addresses_to_announce(address);
      }
    }
  }
  return request;
}

}  // namespace dyad
