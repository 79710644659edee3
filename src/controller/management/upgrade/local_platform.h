#pragma once

#include <memory>
#include <optional>

#include "common/io/reactor.h"
#include "controller/management/upgrade/firmware_platform.h"

namespace dyad::upgrade {

struct LocalPlatformOptions {
  std::string firmware_directory;
  std::vector<std::string> trusted_key_paths;
  // Ends the process with restart_exit_code.
  Callback<void()> on_restart;
};

// The FirmwarePlatform of dyad-controller. A worker thread does verification and file I/O.
// Destroy it after the control reactor has stopped, and before that reactor is destroyed.
class LocalPlatform : public FirmwarePlatform {
 public:
  // Reads a few small files, so call it before the control reactor runs. If no supervisor started
  // the process, it reads none, and the result refuses to store images.
  static StatusOr<std::unique_ptr<LocalPlatform>> open(Reactor& control_reactor,
                                                       LocalPlatformOptions options);

  // Resets the supervisor's watchdog. Call it from ControllerOptions::on_progress.
  virtual void report_progress(bool is_serving) = 0;
};

// Returns the state in which a supervisor started this process, if it sent a valid one. It needs no
// configuration. Call it before LocalPlatform::open.
std::optional<wire::BootState> peek_boot_state();

}  // namespace dyad::upgrade
