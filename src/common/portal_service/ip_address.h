#pragma once

#include <sys/socket.h>

#include <array>
#include <string>

#include "common/base/bytes.h"
#include "common/base/status.h"

namespace dyad {

// An IPv4 or IPv6 address. Unlike its text, it has only one form.
struct IpAddress {
  int family = AF_UNSPEC;
  std::array<std::byte, 16> storage{};  // In network byte order.

  auto operator<=>(const IpAddress&) const = default;

  // `bytes` has 4 bytes for IPv4, and 16 for IPv6.
  static IpAddress from_bytes(Bytes bytes);

  bool is_ipv6() const { return family == AF_INET6; }
  Bytes get_bytes() const { return {storage.data(), is_ipv6() ? 16U : 4U}; }
  uint32_t get_bit_count() const { return is_ipv6() ? 128 : 32; }
  bool is_loopback() const;
  // Returns false for a wildcard, loopback, multicast, IPv4-mapped or IPv6 link-local address.
  bool is_global_unicast() const;
  bool shares_prefix(const IpAddress& other, uint32_t prefix_length) const;
  sockaddr_storage to_socket_address(uint16_t port = 0) const;
};

StatusOr<IpAddress> parse_ip_address(const std::string& text);
IpAddress get_ip_address(const sockaddr_storage& socket_address);
std::string to_string(const IpAddress& address);

}  // namespace dyad
