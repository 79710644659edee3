// The network links that `dyad lab fault cut` can cut, and `limit` can slow down.
#pragma once

#include "lab/array/port_block.h"
#include "lab/link_proxy/proxy_config.h"

namespace dyad::lab {

inline std::string get_enclosure_link_name(Slot slot) {
  return fmt::format("enclosure-{}", dyad::to_string(slot));
}

inline std::string get_host_link_name(Slot slot) {
  return fmt::format("hosts-{}", dyad::to_string(slot));
}

// Returns every link, with the routes that it carries. Management traffic is on none of them.
link_proxy::ProxyConfig build_proxy_config(const PortBlock& ports);

// Parses the arguments of `limit`, such as "port-a rate=100MB delay=2ms queue=50ms".
StatusOr<link_proxy::LimitRequest> parse_link_limit(std::string_view text);

}  // namespace dyad::lab
