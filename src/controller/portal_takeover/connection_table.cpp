#include "controller/portal_takeover/connection_table.h"

#include <fcntl.h>
#include <netinet/in.h>

#include "common/base/file.h"
#include "common/portal_service/ip_address.h"

namespace dyad {
namespace {

// `get_name` is getsockname or getpeername.
std::optional<Endpoint> read_endpoint(int descriptor, decltype(::getsockname)* get_name) {
  sockaddr_storage address{};
  socklen_t length = sizeof(address);
  if (get_name(descriptor, reinterpret_cast<sockaddr*>(&address), &length) != 0 ||
      (address.ss_family != AF_INET && address.ss_family != AF_INET6)) {
    return std::nullopt;
  }
  uint16_t port = 0;  // Both families have it at the same offset.
  std::memcpy(&port, reinterpret_cast<const char*>(&address) + offsetof(sockaddr_in, sin_port),
              sizeof(port));
  return Endpoint{to_string(get_ip_address(address)), ntohs(port)};
}

std::optional<PortalConnection> read_connection(int descriptor) {
  const std::optional<Endpoint> host = read_endpoint(descriptor, ::getpeername);
  const std::optional<Endpoint> portal = read_endpoint(descriptor, ::getsockname);
  return host && portal ? std::optional(PortalConnection{*portal, *host}) : std::nullopt;
}

}  // namespace

ConnectionMessages encode_connections(const ConnectionSet& connections) {
  ConnectionMessages messages;
  const PortalConnection* previous = nullptr;
  for (const PortalConnection& connection : connections) {
    if (previous == nullptr || previous->portal != connection.portal ||
        previous->host.host != connection.host.host) {
      wire::PortalConnections& message = *messages.Add();
      message.set_portal_address(connection.portal.host);
      message.set_portal_port(connection.portal.port);
      message.set_host_address(connection.host.host);
    }
    messages.rbegin()->add_host_ports(connection.host.port);
    previous = &connection;
  }
  return messages;
}

ConnectionSet decode_connections(const ConnectionMessages& messages) {
  ConnectionSet connections;
  for (const wire::PortalConnections& message : messages) {
    if (parse_ip_address(message.portal_address()).ok() &&
        parse_ip_address(message.host_address()).ok()) {
      for (const uint32_t host_port : message.host_ports()) {
        connections.insert(PortalConnection{
            .portal = {message.portal_address(), static_cast<uint16_t>(message.portal_port())},
            .host = {message.host_address(), static_cast<uint16_t>(host_port)}});
      }
    }
  }
  return connections;
}

std::optional<PortalConnection> ConnectionTable::add_connection(int descriptor) {
  std::optional<PortalConnection> connection = read_connection(descriptor);
  if (connection) {
    connections_by_descriptor_[descriptor] = *connection;
  }
  return connection;
}

ConnectionSet ConnectionTable::list_connections(const AddressSet& addresses) {
  ConnectionSet connections;
  std::erase_if(connections_by_descriptor_, [&](const auto& entry) {
    const auto& [descriptor, connection] = entry;
    if (!addresses.contains(connection.portal.host)) {
      return false;
    }
    const bool is_open = read_endpoint(descriptor, ::getpeername) == connection.host;
    if (is_open) {
      connections.insert(connection);
    }
    return !is_open;
  });
  return connections;
}

void ConnectionTable::reset_connections(const AddressSet& addresses) {
  std::erase_if(connections_by_descriptor_, [&](const auto& entry) {
    const auto& [descriptor, connection] = entry;
    if (!addresses.contains(connection.portal.host)) {
      return false;
    }
    // Unlike `descriptor`, the copy cannot come to mean another socket after the check.
    const FileDescriptor copy(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
    if (read_connection(copy.get()) == connection) {
      constexpr sockaddr no_address{.sa_family = AF_UNSPEC};
      if (::connect(copy.get(), &no_address, sizeof(no_address)) != 0) {
        ::shutdown(copy.get(), SHUT_RDWR);
      }
    }
    return true;
  });
}

}  // namespace dyad
