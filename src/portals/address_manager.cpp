#include "portals/address_manager.h"

#include <algorithm>

#include "common/base/log.h"

namespace dyad::portals {
namespace {

constexpr Duration poll_interval = 100ms;
constexpr Duration first_round_interval = 10ms;
// The rounds last for 1.3 s, and so outlast the announcements of a partner that has just hung.
constexpr uint32_t probe_round_count = 10;

}  // namespace

StatusOr<Network> Network::open() {
  Network network;
  ASSIGN_OR_RETURN(network.announcer, Announcer::open());
  ASSIGN_OR_RETURN(network.resetter, ConnectionResetter::open());
  ASSIGN_OR_RETURN(network.table, AddressTable::open());
  ASSIGN_OR_RETURN(network.filter, NeighborFilter::open());
  return network;
}

AddressManager::AddressManager(Reactor& reactor, Network network)
    : reactor_(reactor), network_(std::move(network)), timer_(reactor.create_timer([this] {
        read_network();
        update_network();
      })) {}

wire::PortalReply AddressManager::apply_request(const wire::PortalRequest& message) {
  // Announcements that arrived before the request are judged by the previous one.
  read_network();
  StatusOr<Request> request = parse_request(message);
  obstacle_ = request.ok() ? check_network(*request, table_) : request.status();
  request_ = std::move(request).value_or(Request());
  std::map<IpAddress, Holder> holders = request_.own_addresses;
  if (!obstacle_.ok()) {
    // No further address moves, but hosts may depend on those that have.
    std::erase_if(request_.addresses_to_adopt,
                  [&](const IpAddress& address) { return !leases_.contains(address); });
    std::erase_if(holders, [&](const auto& entry) {
      return !network_.filter.get_withheld_addresses().contains(entry.first);
    });
  }
  const TimePoint now = reactor_.get_time();
  for (const IpAddress& address : claims_.record_request(holders, now)) {
    schedules_[address] = {.next_time = now};
  }
  update_network();
  return make_reply();
}

void AddressManager::record_disconnection() {
  read_network();
  claims_.record_disconnection();
  update_network();
}

void AddressManager::read_network() {
  auto table = network_.table.list_addresses();
  // After an interrupted dump, the previous table is used once more.
  read_error_ = absl::IsAborted(table.status()) ? Status() : table.status();
  if (table.ok()) {
    retain_removed_addresses(request_, table_, *table);
    table_ = *std::move(table);
  }
  for (const Announcement& announcement : network_.announcer.receive_announcements()) {
    if (std::ranges::none_of(table_, [&](const LocalAddress& entry) {
          return entry.interface.mac_address == announcement.mac_address;
        })) {
      record_announcement(announcement);
    }
  }
}

void AddressManager::record_announcement(const Announcement& announcement) {
  if (!announcement.is_solicited) {
    claims_.record_announcement(announcement.address, reactor_.get_time());
  } else if (const auto lease = leases_.find(announcement.address); lease != leases_.end()) {
    lease->second.has_duplicate = true;
  }
}

void AddressManager::update_network() {
  const TimePoint now = reactor_.get_time();
  Status status = update_leases(now);
  status.Update(update_filter(now));
  if (std::exchange(update_error_, status) != status && !status.ok()) {
    log_error("portals: {}", get_message(status));
  }
  const TimePoint next_time =
      std::min({send_due_rounds(now), announce_releases(now), now + poll_interval});
  timer_->start(std::max(next_time - reactor_.get_time(), Duration()));
}

std::map<IpAddress, Interface> AddressManager::select_lease_interfaces(TimePoint now) {
  for (const IpAddress& address : request_.partner_addresses) {
    if (const Interface* interface = find_adoption_interface(request_, table_, address)) {
      carriers_.record_interface(*interface, now);
    }
  }
  std::map<IpAddress, Interface> interfaces;
  for (const IpAddress& address : request_.addresses_to_adopt) {
    const Interface* interface = find_adoption_interface(request_, table_, address);
    if (claims_.is_controller_live(now) && interface != nullptr &&
        carriers_.permits_lease(interface->index, leases_.contains(address), now)) {
      interfaces[address] = *interface;
    }
  }
  return interfaces;
}

Status AddressManager::update_leases(TimePoint now) {
  const std::map<IpAddress, Interface> interfaces = select_lease_interfaces(now);
  std::erase_if(leases_, [&](const auto& entry) {
    const auto& [address, lease] = entry;
    if (interfaces.contains(address) && interfaces.at(address).index == lease.interface.index) {
      return false;
    }
    release_address(address, lease.interface.index, now);
    return true;
  });

  for (const auto& [address, interface] : interfaces) {
    const bool is_new = !leases_.contains(address);
    // IPv6 has one entry for each address, so a renewal would limit a configured one's lifetime.
    if (find_configured_address(table_, address) == nullptr &&
        (is_new || now >= leases_[address].renewal_time)) {
      RETURN_IF_ERROR(network_.table.lease_address(address, interface.index));
      leases_[address].renewal_time = now + Duration(AddressTable::lease_duration) / 4;
    }
    if (is_new) {
      log_info("portals: adopted {}", to_string(address));
    }
    Lease& lease = leases_[address];
    lease.interface = interface;
    lease.has_duplicate &= request_.should_detect_duplicates;
    const bool should_announce = request_.addresses_to_announce.contains(address);
    if (!std::exchange(lease.is_announced, should_announce) && should_announce) {
      schedules_[address] = {.next_time = now};
    }
  }
  return {};
}

void AddressManager::release_address(const IpAddress& address, int interface_index, TimePoint now) {
  if (std::ranges::any_of(table_, [&](const LocalAddress& entry) {
        return entry.address == address && entry.is_leased;
      })) {
    // If this fails, the lease expires.
    network_.table.remove_address(address, interface_index).IgnoreError();
  }
  log_info("portals: released {}", to_string(address));
  if (network_.table.resolve_neighbor(address, interface_index).ok()) {
    releases_[address] = {.interface_index = interface_index, .schedule = {.next_time = now}};
  }
}

Status AddressManager::update_filter(TimePoint now) {
  const std::set<IpAddress> previous_addresses = network_.filter.get_withheld_addresses();
  const std::set<IpAddress> addresses = claims_.list_withheld_addresses(now);
  RETURN_IF_ERROR(network_.filter.set_withheld_addresses(addresses, now));
  for (const IpAddress& address : addresses) {
    if (!previous_addresses.contains(address)) {
      log_info("portals: withholding {}, which the partner holds", to_string(address));
    }
  }
  for (const IpAddress& address : previous_addresses) {
    if (!addresses.contains(address)) {
      log_info("portals: answering for {} again", to_string(address));
      schedules_[address] = {.next_time = now};
    }
  }
  return {};
}

// Returns nullptr if this machine must not announce `address`.
const Interface* AddressManager::find_announcement_interface(const IpAddress& address) const {
  if (const auto lease = leases_.find(address); lease != leases_.end()) {
    return lease->second.is_announced ? &lease->second.interface : nullptr;
  }
  const LocalAddress* entry = find_configured_address(table_, address);
  return entry != nullptr && !network_.filter.get_withheld_addresses().contains(address) ? &entry->interface : nullptr;
}

bool AddressManager::Schedule::start_round(TimePoint now) {
  if (now < next_time) {
    return false;
  }
  next_time = now + std::min(first_round_interval * (1 << round_count), announcement_interval);
  round_count = std::min(round_count + 1, probe_round_count);
  return true;
}

TimePoint AddressManager::send_due_rounds(TimePoint now) {
  std::erase_if(schedules_, [&](const auto& entry) {
    return find_announcement_interface(entry.first) == nullptr ||
           (entry.second.round_count == probe_round_count && !leases_.contains(entry.first));
  });
  // A host that leaves one path may choose another of the same controller, so all addresses are
  // announced before any connection is reset.
  std::set<IpAddress> probed_addresses;
  TimePoint next_time = TimePoint::max();
  for (auto& [address, schedule] : schedules_) {
    const bool should_probe = schedule.round_count < probe_round_count;
    if (schedule.start_round(now)) {
      network_.announcer.announce_address(address, *find_announcement_interface(address));
      if (request_.should_detect_duplicates && leases_.contains(address)) {
        network_.announcer.solicit_address(address, leases_.at(address).interface);
      }
      if (should_probe) {
        probed_addresses.insert(address);
      }
    }
    next_time = std::min(next_time, schedule.next_time);
  }
  for (const HostConnection& connection : request_.stale_connections) {
    if (probed_addresses.contains(connection.portal_address)) {
      network_.resetter.probe_connection(connection);
    }
  }
  return next_time;
}

TimePoint AddressManager::announce_releases(TimePoint now) {
  std::erase_if(releases_, [&](const auto& entry) {
    return leases_.contains(entry.first) || entry.second.schedule.round_count == probe_round_count;
  });
  TimePoint next_time = TimePoint::max();
  for (auto& [address, release] : releases_) {
    if (release.schedule.start_round(now)) {
      if (const auto mac_address = network_.table.find_neighbor(address, release.interface_index)) {
        network_.announcer.announce_remote_address(address, release.interface_index, *mac_address);
      }
    }
    next_time = std::min(next_time, release.schedule.next_time);
  }
  return next_time;
}

wire::PortalReply AddressManager::make_reply() const {
  wire::PortalReply reply;
  reply.set_obstacle(std::string(get_message(obstacle_)));
  reply.set_error(std::string(get_message(read_error_.ok() ? update_error_ : read_error_)));
  for (const auto& [address, lease] : leases_) {
    reply.add_adopted_addresses(to_string(address));
    if (lease.has_duplicate) {
      reply.add_duplicate_addresses(to_string(address));
    }
  }
  for (const IpAddress& address : network_.filter.get_withheld_addresses()) {
    reply.add_withheld_addresses(to_string(address));
  }
  for (const auto& [address, holder] : request_.own_addresses) {
    const LocalAddress* entry = find_configured_address(table_, address);
    if (entry == nullptr || !entry->interface.has_carrier) {
      reply.add_unreachable_addresses(to_string(address));
    }
  }
  return reply;
}

}  // namespace dyad::portals
