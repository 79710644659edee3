#include "common/io/tcp_socket.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

namespace dyad {
namespace {

struct SocketAddress {
  union {
    sockaddr_in6 ipv6{};
    sockaddr_in ipv4;
    sockaddr generic;
  };
  socklen_t length = sizeof(sockaddr_in6);
};

// If endpoint.host is not an IP address the family is AF_UNSPEC, which socket(2) refuses.
SocketAddress to_socket_address(const Endpoint& endpoint) {
  SocketAddress address;
  if (::inet_pton(AF_INET, endpoint.host.c_str(), &address.ipv4.sin_addr) == 1) {
    address.ipv4.sin_family = AF_INET;
    address.ipv4.sin_port = htons(endpoint.port);
  } else if (::inet_pton(AF_INET6, endpoint.host.c_str(), &address.ipv6.sin6_addr) == 1) {
    address.ipv6.sin6_family = AF_INET6;
    address.ipv6.sin6_port = htons(endpoint.port);
  }
  return address;
}

Endpoint to_endpoint(const SocketAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> host{};
  if (address.generic.sa_family == AF_INET) {
    ::inet_ntop(AF_INET, &address.ipv4.sin_addr, host.data(), host.size());
    return {.host = host.data(), .port = ntohs(address.ipv4.sin_port)};
  }
  ::inet_ntop(AF_INET6, &address.ipv6.sin6_addr, host.data(), host.size());
  return {.host = host.data(), .port = ntohs(address.ipv6.sin6_port)};
}

Endpoint get_local_endpoint(int descriptor) {
  SocketAddress address;
  ::getsockname(descriptor, &address.generic, &address.length);
  return to_endpoint(address);
}

// BBR, the default of some kernels, paces a burst at the rate that it last measured, and cuts the
// window to 4 segments for 200 ms every 10 s. Reno is the one algorithm that is always permitted.
constexpr std::string_view congestion_control = "reno";

// Accepted sockets inherit the options. Outgoing connections set SO_REUSEADDR too, so that their
// ephemeral ports never keep a restarted server from binding its own.
FileDescriptor create_socket(const SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.generic.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (socket.is_open()) {
    const int enabled = 1;
    ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
    ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
    ::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, congestion_control.data(),
                 congestion_control.size());
  }
  return socket;
}

}  // namespace

TcpSocket::~TcpSocket() {
  if (descriptor.is_open()) {
    ::shutdown(descriptor.get(), SHUT_RDWR);
  }
}

std::unique_ptr<TcpSocket> start_connection(const Endpoint& peer) {
  auto socket = std::make_unique<TcpSocket>();
  socket->endpoint = peer;
  const SocketAddress address = to_socket_address(peer);
  FileDescriptor descriptor = create_socket(address);
  if (!descriptor.is_open() ||
      (::connect(descriptor.get(), &address.generic, address.length) != 0 &&
       errno != EINPROGRESS)) {
    socket->error_number = errno;
  } else if (get_local_endpoint(descriptor.get()) == to_endpoint(address)) {
    // Nothing listens on the local port `peer`, and the kernel chose it as the source port. TCP's
    // simultaneous open would connect the socket to itself.
    socket->error_number = ECONNREFUSED;
  } else {
    socket->descriptor = std::move(descriptor);
  }
  return socket;
}

StatusOr<std::unique_ptr<TcpSocket>> open_listening_socket(const Endpoint& endpoint) {
  const std::string operation = "cannot listen on " + to_string(endpoint);
  const SocketAddress address = to_socket_address(endpoint);
  auto socket = std::make_unique<TcpSocket>();
  socket->descriptor = create_socket(address);
  const int descriptor = socket->descriptor.get();
  if (descriptor < 0 || ::bind(descriptor, &address.generic, address.length) != 0 ||
      ::listen(descriptor, SOMAXCONN) != 0) {
    return make_errno_error(operation);
  }
  socket->endpoint = get_local_endpoint(descriptor);
  return socket;
}

Status check_bindable(const Endpoint& endpoint) {
  const std::string operation = "cannot bind " + to_string(endpoint);
  const SocketAddress address = to_socket_address(endpoint);
  const FileDescriptor socket = create_socket(address);
  return socket.is_open() && ::bind(socket.get(), &address.generic, address.length) == 0
             ? Status()
             : make_errno_error(operation);
}

StatusOr<std::unique_ptr<TcpSocket>> accept_connection(const TcpSocket& listening_socket) {
  SocketAddress address;
  FileDescriptor descriptor(::accept4(listening_socket.descriptor.get(), &address.generic,
                                      &address.length, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!descriptor.is_open()) {
    if (errno == EAGAIN || errno == ECONNABORTED) {
      return std::unique_ptr<TcpSocket>();
    }
    return make_errno_error("cannot accept a connection");
  }
  auto socket = std::make_unique<TcpSocket>();
  socket->descriptor = std::move(descriptor);
  socket->endpoint = to_endpoint(address);
  return socket;
}

}  // namespace dyad
