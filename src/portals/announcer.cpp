#include "portals/announcer.h"

#include <linux/if_ether.h>
#include <net/if_arp.h>
#include <netinet/icmp6.h>
#include <netpacket/packet.h>

#include "portals/raw_socket.h"

namespace dyad::portals {
namespace {

constexpr int max_packets_per_call = 1024;

struct ArpPacket {
  uint16_t hardware_type = htons(ARPHRD_ETHER);
  uint16_t protocol_type = htons(ETH_P_IP);
  uint8_t hardware_length = sizeof(MacAddress);
  uint8_t protocol_length = sizeof(in_addr);
  uint16_t operation = htons(ARPOP_REQUEST);
  MacAddress sender_mac_address{};
  std::array<std::byte, 4> sender_address{};
  MacAddress target_mac_address{};
  std::array<std::byte, 4> target_address{};
};

struct NeighborAdvertisement {
  uint8_t type = ND_NEIGHBOR_ADVERT;
  uint8_t code = 0;
  uint16_t checksum = 0;  // The kernel computes it.
  uint32_t flags = ND_NA_FLAG_OVERRIDE;
  std::array<std::byte, 16> target_address{};
  uint8_t option_type = ND_OPT_TARGET_LINKADDR;
  uint8_t option_length = 1;  // In units of 8 bytes.
  MacAddress mac_address{};
};

template <WireStruct Packet>
std::vector<Packet> receive_packets(const FileDescriptor& socket) {
  std::vector<Packet> packets;
  for (int count = 0; count < max_packets_per_call; ++count) {
    Packet packet;
    const ssize_t byte_count = ::recv(socket.get(), &packet, sizeof(packet), 0);
    if (byte_count < 0) {
      break;
    }
    if (byte_count == sizeof(packet)) {
      packets.push_back(packet);
    }
  }
  return packets;
}

void broadcast_arp_packet(const FileDescriptor& socket, const ArpPacket& packet,
                          int interface_index) {
  const sockaddr_ll broadcast{.sll_family = AF_PACKET,
                              .sll_protocol = htons(ETH_P_ARP),
                              .sll_ifindex = interface_index,
                              .sll_halen = sizeof(MacAddress),
                              .sll_addr = {0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF}};
  ::sendto(socket.get(), &packet, sizeof(packet), 0, reinterpret_cast<const sockaddr*>(&broadcast),
           sizeof(broadcast));
}

Status configure_icmp_socket(const FileDescriptor& socket) {
  icmp6_filter filter;
  ICMP6_FILTER_SETBLOCKALL(&filter);
  ICMP6_FILTER_SETPASS(ND_NEIGHBOR_ADVERT, &filter);
  const int hop_limit = 255;  // Receivers drop neighbor discovery packets with any other value.
  const int disabled = 0;
  const int descriptor = socket.get();
  if (::setsockopt(descriptor, IPPROTO_ICMPV6, ICMP6_FILTER, &filter, sizeof(filter)) != 0 ||
      ::setsockopt(descriptor, IPPROTO_IPV6, IPV6_MULTICAST_HOPS, &hop_limit, sizeof(int)) != 0 ||
      ::setsockopt(descriptor, IPPROTO_IPV6, IPV6_MULTICAST_LOOP, &disabled, sizeof(int)) != 0) {
    return make_errno_error("cannot configure the ICMPv6 socket");
  }
  return {};
}

}  // namespace

StatusOr<Announcer> Announcer::open() {
  Announcer announcer;
  ASSIGN_OR_RETURN(announcer.arp_socket_, open_raw_socket(AF_PACKET, SOCK_DGRAM, htons(ETH_P_ARP)));
  ASSIGN_OR_RETURN(announcer.icmp_socket_, open_raw_socket(AF_INET6, SOCK_RAW, IPPROTO_ICMPV6));
  if (announcer.icmp_socket_.is_open()) {
    RETURN_IF_ERROR(configure_icmp_socket(announcer.icmp_socket_));
  }
  return announcer;
}

void Announcer::announce_address(const IpAddress& address, const Interface& interface) const {
  send_announcement({address, interface.mac_address}, interface.index, address);
}

void Announcer::announce_remote_address(const IpAddress& address, int interface_index,
                                        const MacAddress& owner_mac_address) const {
  send_announcement({address, owner_mac_address}, interface_index, *parse_ip_address("::"));
}

void Announcer::send_announcement(const Announcement& announcement, int interface_index,
                                  const IpAddress& ipv6_source) const {
  const auto& [address, mac_address, is_solicited] = announcement;
  if (address.is_ipv6()) {
    const NeighborAdvertisement packet{.target_address = address.storage,
                                       .mac_address = mac_address};
    send_raw_packet(icmp_socket_, ipv6_source, *parse_ip_address("ff02::1"), interface_index,
                    view_struct(packet));
    return;
  }
  ArpPacket packet{.sender_mac_address = mac_address};
  std::ranges::copy(address.get_bytes(), packet.sender_address.begin());
  packet.target_address = packet.sender_address;
  broadcast_arp_packet(arp_socket_, packet, interface_index);
}

void Announcer::solicit_address(const IpAddress& address, const Interface& interface) const {
  if (address.is_ipv6()) {
    // A solicitation has the layout of an advertisement.
    const NeighborAdvertisement packet{.type = ND_NEIGHBOR_SOLICIT,
                                       .flags = 0,
                                       .target_address = address.storage,
                                       .option_type = ND_OPT_SOURCE_LINKADDR,
                                       .mac_address = interface.mac_address};
    send_raw_packet(icmp_socket_, *parse_ip_address("::"), *parse_ip_address("ff02::1"),
                    interface.index, view_struct(packet));
    return;
  }
  // An ARP probe has the sender address 0.0.0.0.
  ArpPacket packet{.sender_mac_address = interface.mac_address};
  std::ranges::copy(address.get_bytes(), packet.target_address.begin());
  broadcast_arp_packet(arp_socket_, packet, interface.index);
}

std::vector<Announcement> Announcer::receive_announcements() const {
  std::vector<Announcement> announcements;
  for (const auto& packet : receive_packets<ArpPacket>(arp_socket_)) {
    const bool is_gratuitous = packet.sender_address == packet.target_address;
    if (packet.protocol_type == htons(ETH_P_IP) &&
        (is_gratuitous || packet.operation == htons(ARPOP_REPLY))) {
      announcements.push_back({IpAddress::from_bytes(packet.sender_address),
                               packet.sender_mac_address, !is_gratuitous});
    }
  }
  for (const auto& packet : receive_packets<NeighborAdvertisement>(icmp_socket_)) {
    const bool is_solicited = (packet.flags & ND_NA_FLAG_SOLICITED) != 0;
    if ((packet.flags == ND_NA_FLAG_OVERRIDE || is_solicited) &&
        packet.option_type == ND_OPT_TARGET_LINKADDR) {
      announcements.push_back(
          {IpAddress::from_bytes(packet.target_address), packet.mac_address, is_solicited});
    }
  }
  return announcements;
}

}  // namespace dyad::portals
