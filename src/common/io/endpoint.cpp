#include "common/io/endpoint.h"

#include <arpa/inet.h>

#include <charconv>

namespace dyad {

StatusOr<Endpoint> parse_endpoint(std::string_view text) {
  const size_t colon = text.rfind(':');
  const std::string_view host = text.substr(0, colon);
  const std::string_view port = text.substr(colon + 1);
  const bool is_ipv6 = host.starts_with('[') && host.ends_with(']');

  Endpoint endpoint{.host = std::string(is_ipv6 ? host.substr(1, host.size() - 2) : host)};
  const auto [port_end, error] = std::from_chars(port.begin(), port.end(), endpoint.port);
  in6_addr address{};
  // inet_pton would ignore whatever follows a NUL character.
  if (error != std::errc() || port_end != port.end() || host.find('\0') != std::string_view::npos ||
      inet_pton(is_ipv6 ? AF_INET6 : AF_INET, endpoint.host.c_str(), &address) != 1) {
    return make_input_error("invalid address '{}': expected IP:PORT, such as 127.0.0.1:4420", text);
  }
  return endpoint;
}

std::string to_string(const Endpoint& endpoint) {
  return endpoint.host.find(':') == std::string::npos
             ? fmt::format("{}:{}", endpoint.host, endpoint.port)
             : fmt::format("[{}]:{}", endpoint.host, endpoint.port);
}

}  // namespace dyad
