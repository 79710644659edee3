#pragma once

#include <string>
#include <vector>

#include "common/base/time.h"
#include "common/io/endpoint.h"

namespace dyad::host {

enum class PathPolicy : uint8_t {
  sticky,       // A volume stays on its path until that fails or a path in a better state exists.
  round_robin,  // Rotates over the optimized paths or, without any, the non-optimized ones.
  all_paths,    // Rotates over the optimized and the non-optimized paths.
};

struct InitiatorOptions {
  std::string host_nqn;
  // If it is empty, `portals` are discovery controllers, whose log supplies the NQN and the paths.
  std::string subsystem_nqn;
  std::vector<Endpoint> portals;

  PathPolicy path_policy = PathPolicy::sticky;
  uint32_t host_index = 0;  // Spreads the hosts' sticky paths over a controller's ports.
  uint16_t io_queue_count = 1;
  uint16_t queue_depth = 128;  // Commands outstanding on one I/O queue.
  bool has_header_digest = false;
  bool has_data_digest = false;

  Duration io_timeout = 250ms;
  Duration admin_timeout = 1s;       // Also limits each step of connecting.
  Duration keep_alive_timeout = 1s;  // 0 disables keep-alive.
  Duration reconnect_delay = 100ms;
  // Probe every path after a timeout, and reset a silent path once another has become optimized.
  // Linux does neither.
  bool uses_failover_shortcuts = true;
};

// Selects the timers and the path handling of a Linux host that has no Dyad settings.
inline void apply_linux_defaults(InitiatorOptions& options) {
  options.io_timeout = 30s;
  options.admin_timeout = 60s;
  options.keep_alive_timeout = 5s;
  options.reconnect_delay = 10s;
  options.uses_failover_shortcuts = false;
}

}  // namespace dyad::host
