// Boots a component's program from its firmware directory, and watches it.
//
// The package's dyad-supervisor is also the boot loader of the image's supervisor. For an image of
// another release, it runs that supervisor as its program, under the same policy. So a defective
// supervisor fails its image's trial. The image's supervisor returns once the primary has changed.
#pragma once

#include <string>
#include <vector>

#include "common/boot/boot_policy.h"
#include "common/boot/environment.h"
#include "common/boot/firmware_directory.h"
#include "common/boot/watchdog.h"

namespace dyad::supervisor {

struct SupervisorOptions {
  std::string program_name = controller_program_name;
  std::string firmware_directory;
  std::string state_directory;  // Optional: see FirmwareDirectory.
  std::vector<std::string> trusted_key_paths;
  std::vector<std::string> program_arguments;
  WatchdogOptions watchdog;
};

// Boots the program, again whenever it ends. On SIGTERM or SIGINT it sends the program SIGTERM,
// waits for as long as it reports progress, and returns. The calling process must have no other
// thread. The result is its exit code.
StatusOr<int> run_supervisor(const SupervisorOptions& options);

// The same for a caller that holds the lock of `directory`.
void supervise_program(const SupervisorOptions& options, const FirmwareDirectory& directory,
                       wire::BootState state);

}  // namespace dyad::supervisor
