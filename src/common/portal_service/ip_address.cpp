#include "common/portal_service/ip_address.h"

#include <arpa/inet.h>

#include <algorithm>

namespace dyad {
namespace {

bool is_in_subnet(const IpAddress& address, const char* subnet, uint32_t prefix_length) {
  return address.shares_prefix(*parse_ip_address(subnet), prefix_length);
}

}  // namespace

IpAddress IpAddress::from_bytes(Bytes bytes) {
  IpAddress address{.family = bytes.size() == sizeof(in_addr) ? AF_INET : AF_INET6};
  std::ranges::copy(bytes.first(std::min(bytes.size(), sizeof(in6_addr))), address.storage.begin());
  return address;
}

bool IpAddress::is_loopback() const {
  return is_in_subnet(*this, "127.0.0.0", 8) || is_in_subnet(*this, "::1", 128);
}

bool IpAddress::is_global_unicast() const {
  return !is_loopback() && !is_in_subnet(*this, "0.0.0.0", 8) &&
         !is_in_subnet(*this, "224.0.0.0", 3) && !is_in_subnet(*this, "::", 80) &&
         !is_in_subnet(*this, "fe80::", 10) && !is_in_subnet(*this, "ff00::", 8);
}

bool IpAddress::shares_prefix(const IpAddress& other, uint32_t prefix_length) const {
  for (uint32_t bit = 0; bit < std::min(prefix_length, get_bit_count()); ++bit) {
    if (((storage[bit / 8] ^ other.storage[bit / 8]) & (std::byte{0x80} >> bit % 8)) !=
        std::byte{}) {
      return false;
    }
  }
  return family == other.family;
}

sockaddr_storage IpAddress::to_socket_address(uint16_t port) const {
  sockaddr_storage result{};
  if (is_ipv6()) {
    const sockaddr_in6 ipv6{.sin6_family = AF_INET6,
                            .sin6_port = htons(port),
                            .sin6_addr = std::bit_cast<in6_addr>(storage)};
    std::memcpy(&result, &ipv6, sizeof(ipv6));
  } else {
    sockaddr_in ipv4{.sin_family = AF_INET, .sin_port = htons(port)};
    std::memcpy(&ipv4.sin_addr, storage.data(), sizeof(in_addr));
    std::memcpy(&result, &ipv4, sizeof(ipv4));
  }
  return result;
}

StatusOr<IpAddress> parse_ip_address(const std::string& text) {
  IpAddress address{.family = text.find(':') == std::string::npos ? AF_INET : AF_INET6};
  if (::inet_pton(address.family, text.c_str(), address.storage.data()) != 1) {
    return make_input_error("invalid IP address '{}'", text);
  }
  return address;
}

IpAddress get_ip_address(const sockaddr_storage& socket_address) {
  const Bytes bytes = std::as_bytes(std::span(&socket_address, 1));
  return IpAddress::from_bytes(
      socket_address.ss_family == AF_INET
          ? bytes.subspan(offsetof(sockaddr_in, sin_addr), sizeof(in_addr))
          : bytes.subspan(offsetof(sockaddr_in6, sin6_addr), sizeof(in6_addr)));
}

std::string to_string(const IpAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  ::inet_ntop(address.family, address.storage.data(), text.data(), text.size());
  return text.data();
}

}  // namespace dyad
