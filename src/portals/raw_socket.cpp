#include "portals/raw_socket.h"

#include <netinet/in.h>

#include <cerrno>

namespace dyad::portals {
namespace {

template <typename Value>
void set_control_message(msghdr& message, int level, int type, const Value& value) {
  message.msg_controllen = CMSG_SPACE(sizeof(value));
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  header->cmsg_len = CMSG_LEN(sizeof(value));
  header->cmsg_level = level;
  header->cmsg_type = type;
  std::memcpy(CMSG_DATA(header), &value, sizeof(value));
}

}  // namespace

StatusOr<FileDescriptor> open_raw_socket(int family, int type, int protocol) {
  FileDescriptor socket(::socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol));
  if (!socket.is_open() && (family != AF_INET6 || errno != EAFNOSUPPORT)) {
    return make_errno_error("cannot open a raw socket, which needs CAP_NET_RAW");
  }
  return socket;
}

void send_raw_packet(const FileDescriptor& socket, const IpAddress& source,
                     const IpAddress& destination, int interface_index, Bytes packet) {
  sockaddr_storage socket_address = destination.to_socket_address();
  iovec data{const_cast<std::byte*>(packet.data()), packet.size()};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(in6_pktinfo))> control{};
  msghdr message{.msg_name = &socket_address,
                 .msg_namelen = sizeof(sockaddr_in6),
                 .msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data()};
  if (source.is_ipv6()) {
    set_control_message(message, IPPROTO_IPV6, IPV6_PKTINFO,
                        in6_pktinfo{.ipi6_addr = std::bit_cast<in6_addr>(source.storage),
                                    .ipi6_ifindex = static_cast<unsigned>(interface_index)});
  } else {
    in_pktinfo info{.ipi_ifindex = interface_index};
    std::memcpy(&info.ipi_spec_dst, source.storage.data(), sizeof(in_addr));
    set_control_message(message, IPPROTO_IP, IP_PKTINFO, info);
  }
  ::sendmsg(socket.get(), &message, 0);
}

}  // namespace dyad::portals
