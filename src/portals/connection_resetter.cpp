#include "portals/connection_resetter.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "portals/raw_socket.h"

namespace dyad::portals {
namespace {

struct Probe {
  uint8_t flags;
  uint32_t sequence_number;
  uint32_t acknowledgment_number;
};

// The host's numbers are unknown. One of the four combinations is behind its window in both, which
// a stateful firewall requires. Linux limits its answers to empty ACKs to one in 500 ms, but not
// those to a FIN. The SYN-ACK is for firewalls that pass no such FIN.
constexpr uint32_t half_sequence_space = 1U << 31;
constexpr std::array probes{Probe{TH_SYN | TH_ACK, 0, 0}, Probe{TH_FIN | TH_ACK, 0, 0},
                            Probe{TH_FIN | TH_ACK, 0, half_sequence_space},
                            Probe{TH_FIN | TH_ACK, half_sequence_space, 0},
                            Probe{TH_FIN | TH_ACK, half_sequence_space, half_sequence_space}};

constexpr uint8_t probe_hop_limit = 64;

struct TcpHeader {
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint32_t sequence_number = 0;
  uint32_t acknowledgment_number = 0;
  uint8_t data_offset = 5 << 4;
  uint8_t flags = 0;
  uint16_t window = htons(1024);
  uint16_t checksum = 0;
  uint16_t urgent_pointer = 0;
};

// The parts of the IP headers before the addresses. The kernel fills in IPv4's length and checksum.
constexpr std::array<uint8_t, 12> ipv4_header_start{
    0x45, 0, 0, 0, 0, 0, 0, 0, probe_hop_limit, IPPROTO_TCP};
constexpr std::array<uint8_t, 8> ipv6_header_start{
    0x60, 0, 0, 0, 0, sizeof(TcpHeader), IPPROTO_TCP, probe_hop_limit};

uint16_t compute_tcp_checksum(const HostConnection& connection, const TcpHeader& header) {
  uint32_t sum = htons(IPPROTO_TCP) + htons(sizeof(header));
  for (Bytes part : {connection.portal_address.get_bytes(), connection.host_address.get_bytes(),
                     view_struct(header)}) {
    while (const auto word = take_struct<uint16_t>(part)) {
      sum += *word;
    }
  }
  while (sum > UINT16_MAX) {
    sum = (sum & UINT16_MAX) + (sum >> 16);
  }
  return static_cast<uint16_t>(~sum);
}

}  // namespace

std::vector<std::vector<std::byte>> build_probe_packets(const HostConnection& connection) {
  const Bytes header_start = connection.portal_address.is_ipv6() ? view_struct(ipv6_header_start)
                                                                 : view_struct(ipv4_header_start);
  std::vector<std::vector<std::byte>> packets;
  for (const Probe& probe : probes) {
    TcpHeader header{.source_port = htons(connection.portal_port),
                     .destination_port = htons(connection.host_port),
                     .sequence_number = htonl(probe.sequence_number),
                     .acknowledgment_number = htonl(probe.acknowledgment_number),
                     .flags = probe.flags};
    header.checksum = compute_tcp_checksum(connection, header);
    std::vector<std::byte>& packet = packets.emplace_back();
    for (const Bytes part : {header_start, connection.portal_address.get_bytes(),
                             connection.host_address.get_bytes(), view_struct(header)}) {
      packet.insert(packet.end(), part.begin(), part.end());
    }
  }
  return packets;
}

// A raw socket of IPPROTO_TCP would receive a copy of every TCP packet of the machine.
StatusOr<ConnectionResetter> ConnectionResetter::open() {
  ConnectionResetter resetter;
  ASSIGN_OR_RETURN(resetter.ipv4_socket_, open_raw_socket(AF_INET, SOCK_RAW, IPPROTO_RAW));
  ASSIGN_OR_RETURN(resetter.ipv6_socket_, open_raw_socket(AF_INET6, SOCK_RAW, IPPROTO_RAW));
  return resetter;
}

void ConnectionResetter::probe_connection(const HostConnection& connection) const {
  for (const std::vector<std::byte>& packet : build_probe_packets(connection)) {
    send_raw_packet(connection.portal_address.is_ipv6() ? ipv6_socket_ : ipv4_socket_,
                    connection.portal_address, connection.host_address, 0, packet);
  }
}

}  // namespace dyad::portals
