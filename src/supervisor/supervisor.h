#pragma once

#include <string>
#include <vector>

#include "common/boot/watchdog.h"

namespace dyad::supervisor {

struct SupervisorOptions {
  std::string firmware_directory;
  std::vector<std::string> trusted_key_paths;
  std::vector<std::string> controller_arguments;
  WatchdogOptions watchdog;
};

// Boots the controller, again whenever it ends. On SIGTERM or SIGINT it sends the controller
// SIGTERM, waits for as long as it reports progress, and returns. The calling process must have no
// other thread.
Status run_supervisor(const SupervisorOptions& options);

}  // namespace dyad::supervisor
