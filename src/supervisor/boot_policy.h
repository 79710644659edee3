// Decides which firmware slot to boot, and when. It does no I/O.
//
// Invariants:
// - The running image is always the primary.
// - The slots are swapped only if the primary fails its trial or cannot be loaded, and only if the
//   fallback can read the format level.
#pragma once

#include <string>

#include "base/time.h"
#include "wire/boot_state.pb.h"

namespace dyad::supervisor {

enum class ExitKind : uint8_t {
  restart,     // The controller exited with restart_exit_code.
  failure,     // It crashed, exited with another code, or was killed by the watchdog.
  killed,      // Something else sent it SIGKILL: an operator or the out-of-memory killer.
  unloadable,  // The image failed verification, or could not be started.
};

struct ControllerExit {
  ExitKind kind = ExitKind::failure;
  std::string reason;
  Duration uptime{};
};

class BootPolicy {
 public:
  static constexpr uint32_t format_version = 1;

  static wire::BootState make_factory_state(const wire::FirmwareImage& image);

  // Starts from the stored state. An earlier boot that ended with its supervisor was a machine
  // failure: it does not count against the image, and its request for another image is void.
  explicit BootPolicy(wire::BootState state);

  // The state to store after each call below. Boot get_state().primary().
  const wire::BootState& get_state() const { return state_; }

  void set_directive(const wire::BootDirective& directive);

  // Returns the delay before the next boot.
  Duration record_exit(const ControllerExit& exit);

 private:
  bool should_fall_back(ExitKind kind) const;
  void fall_back(const std::string& reason);
  void start_trial(const wire::FirmwareImage& image);
  void clear_requests();

  wire::BootState state_;
  uint32_t short_boot_count_ = 0;
  uint32_t kill_count_ = 0;
};

}  // namespace dyad::supervisor
