#pragma once

#include <memory>
#include <optional>

#include "common/boot/environment.h"
#include "common/firmware/firmware_platform.h"
#include "common/io/reactor.h"

namespace dyad::upgrade {

struct LocalPlatformOptions {
  std::string program_name = controller_program_name;
  std::string firmware_directory;
  std::string state_directory;  // Optional: see supervisor::FirmwareDirectory.
  std::vector<std::string> trusted_key_paths;
  // For the package's program of a service, which runs without a supervisor.
  std::optional<wire::BootState> package_state;
  // Ends the process with restart_exit_code.
  Callback<void()> on_restart;
};

// The FirmwarePlatform of the real programs. A worker thread does verification and file I/O.
// Destroy it after the control reactor has stopped, and before that reactor is destroyed.
class LocalPlatform : public FirmwarePlatform {
 public:
  // Reads a few small files, so call it before the control reactor runs. With neither a supervisor
  // nor package_state, it reads none, and the result refuses to store images.
  static StatusOr<std::unique_ptr<LocalPlatform>> open(Reactor& control_reactor,
                                                       LocalPlatformOptions options);

  // Resets the supervisor's watchdog.
  virtual void report_progress(bool is_serving) = 0;
  virtual bool is_on_trial() const { return false; }
};

}  // namespace dyad::upgrade
