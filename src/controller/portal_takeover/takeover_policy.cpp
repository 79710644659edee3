#include "controller/portal_takeover/takeover_policy.h"

#include <algorithm>

#include "controller/frontend/common/front_end.h"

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

bool is_isolated(const ArrayView& view) {
  return !view.enclosure_reachable && !view.mirror_connected;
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

bool is_ready(const ArrayView& view, Slot slot) {
  const ControllerView& controller = view.controllers[to_index(slot)];
  const wire::PortalReport::State state = controller.report.portals().state();
  // The mailbox is empty after a restart of the enclosure, and has no state after a failed boot.
  return !controller.online && state == wire::PortalReport::STARTING
             ? get_slot_config(*view.config, slot).can_withhold_portals()
             : state == wire::PortalReport::READY;
}

// Whether a host that answers would have no path without the adopted addresses.
bool is_adoption_needed_by_host(const ArrayView& view) {
  const auto& paths = view.controllers[to_index(view.local_slot)].report.host_paths();
  std::set<std::pair<HostId, bool>> hosts_with_own_path;
  for (const wire::HostPath& path : paths) {
    if (path.port_index() < first_adopted_port_index && !path.is_silent()) {
      hosts_with_own_path.emplace(path.host_id(), path.is_iscsi());
    }
  }
  return std::ranges::any_of(paths, [&](const wire::HostPath& path) {
    return path.port_index() >= first_adopted_port_index && !path.is_silent() &&
           (path.lacks_multipath() ||
            !hosts_with_own_path.contains({path.host_id(), path.is_iscsi()}));
  });
}

bool should_adopt(const ArrayView& view, const wire::PortalReply& network,
                  const std::string& partner_address, const AdoptionState& state) {
  // An isolated controller cannot read that it is fenced, but it hears the winner's announcements.
  // A winner without dyad-portals announces nothing, but its machine answers for its addresses.
  if (is_isolated(view) &&
      (!network.withheld_addresses().empty() || !network.duplicate_addresses().empty())) {
    return false;
  }
  const ControllerView& partner = get_partner_view(view);
  const wire::PortalReport& portals = partner.report.portals();
  const bool is_requested = contains_address(portals.unreachable_addresses(), partner_address);
  if (!state.entries_by_address.at(partner_address).is_adopted) {
    // A partner that is not ready could not withhold the address when it returns.
    return is_ready(view, Slot::a) && is_ready(view, Slot::b) && is_listening(view) &&
           ((view.mirror_connected && is_requested) || is_sole_survivor(view));
  }
  // Without a mirror session the partner serves no I/O, but a multipath host needs paths to it for
  // the next takeover. Hosts that use only adopted addresses would lose all their paths.
  const bool needs_standby_paths =
      portals.state() != wire::PortalReport::STARTING && !is_adoption_needed_by_host(view);
  const bool has_returned =
      partner.online && partner.report.serving() && (view.mirror_connected || needs_standby_paths);
  return is_requested || !has_returned;
}

bool has_nvme_host_only_at_partner(const ArrayView& view) {
  std::set<uint32_t> local_host_ids;
  for (const wire::HostPath& path :
       view.controllers[to_index(view.local_slot)].report.host_paths()) {
    local_host_ids.insert(path.host_id());
  }
  return std::ranges::any_of(get_partner_view(view).report.host_paths(), [&](const auto& path) {
    return !path.is_iscsi() && !local_host_ids.contains(path.host_id());
  });
}

// Returns the earliest time for the move that is due in `entry`.
TimePoint compute_move_time(const ArrayView& view, const AdoptionState& state,
                            const AdoptionState::Entry& entry, bool is_leased) {
  const TimePoint change_time = *entry.change_time;
  const bool are_both_running =
      view.mirror_connected || (view.enclosure_reachable && get_partner_view(view).online);
  // A partner that cannot withhold an address gets it at once, but only if it can serve I/O.
  const bool is_duplicate = view.mirror_connected && !is_ready(view, get_partner(view.local_slot));
  if (!are_both_running || is_duplicate || (entry.is_adopted && !is_leased)) {
    return change_time;
  }
  // A host that has lost its only path has not shown yet that it needs the address.
  if (entry.is_adopted && !view.mirror_connected &&
      !view.controllers[to_index(view.local_slot)].report.pathless_host_ids().empty()) {
    return change_time + host_reconnect_timeout;
  }
  if (entry.is_adopted) {
    return std::min(std::max(change_time, state.last_connection_time) + address_return_delay,
                    change_time + host_reconnect_timeout);
  }
  // A host whose other paths an earlier move has reset would lose its last ones.
  const TimePoint reconnect_time =
      has_nvme_host_only_at_partner(view)
          ? std::min(state.last_withheld_time, change_time) + host_reconnect_timeout
          : change_time;
  return std::max(change_time + carrier_loss_delay, reconnect_time);
}

// Returns the updated decision.
bool update_adoption(const ArrayView& view, const wire::PortalReply& network,
                     const std::string& partner_address, AdoptionState& state, TimePoint now) {
  AdoptionState::Entry& entry = state.entries_by_address[partner_address];
  if (should_adopt(view, network, partner_address, state) == entry.is_adopted) {
    entry.change_time.reset();
    return entry.is_adopted;
  }
  entry.change_time = entry.change_time.value_or(now);
  const bool is_leased = contains_address(network.adopted_addresses(), partner_address);
  if (now >= compute_move_time(view, state, entry, is_leased)) {
    entry = {.is_adopted = !entry.is_adopted};
  }
  return entry.is_adopted;
}

}  // namespace

wire::PortalRequest plan_portal_request(const ArrayView& view, const PortalAddresses& addresses,
                                        const wire::PortalReply& network, AdoptionState& state,
                                        TimePoint now) {
  std::erase_if(state.entries_by_address,
                [&](const auto& entry) { return !addresses.partner.contains(entry.first); });
  wire::PortalRequest request;
  state.isolation_time =
      is_isolated(view) ? std::optional(state.isolation_time.value_or(now)) : std::nullopt;
  // A restart of the enclosure moves no address, even if the machine of a dead partner answers.
  request.set_should_detect_duplicates(now - state.isolation_time.value_or(now) >=
                                       address_return_delay);
  for (const std::string& address : addresses.own) {
    wire::PortalRequest::OwnAddress& entry = *request.add_own_addresses();
    entry.set_address(address);
    entry.set_holder(find_holder(view, address));
    if (entry.holder() == wire::PortalRequest::PARTNER) {
      state.last_withheld_time = now;
    }
  }
  for (const std::string& address : addresses.private_peers) {
    request.add_private_peer_addresses(address);
  }
  const bool has_carrier =
      std::cmp_less(network.unreachable_addresses_size(), addresses.own.size());
  for (const std::string& address : addresses.partner) {
    request.add_partner_addresses(address);
    // carrier_loss_delay excludes an outage of both controllers' ports, after which both serve.
    // CarrierHistory does so too, but an older package's dyad-portals lacks it.
    if (auto& entry = state.entries_by_address[address]; !has_carrier && !entry.is_adopted) {
      entry.change_time.reset();
    }
    if (update_adoption(view, network, address, state, now)) {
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

bool has_moved_address(const wire::PortalRequest& request) {
  return !request.addresses_to_adopt().empty() ||
         std::ranges::any_of(request.own_addresses(), [](const auto& entry) {
           return entry.holder() == wire::PortalRequest::PARTNER;
         });
}

}  // namespace dyad
