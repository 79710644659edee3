#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/base/status.h"

namespace dyad {

// A TCP address. `host` is a numeric IP address, so that connecting never waits for a resolver.
struct Endpoint {
  std::string host;
  uint16_t port = 0;

  auto operator<=>(const Endpoint&) const = default;
};

// Parses "127.0.0.1:4420" or "[::1]:4420".
StatusOr<Endpoint> parse_endpoint(std::string_view text);
std::string to_string(const Endpoint& endpoint);

}  // namespace dyad
