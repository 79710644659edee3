// Decides which firmware slot to boot, and when. It does no I/O.
//
// Invariants:
// - The running image is always the primary.
// - The fallback replaces the primary only if the primary fails its trial, crashes in a loop or
//   cannot be loaded. Outside a trial, the fallback must be able to read the format level.
// - An image that fails its trial never becomes the fallback.
#pragma once

#include <string>

#include "common/base/time.h"
#include "common/protocol/boot_state.pb.h"

namespace dyad::supervisor {

enum class ExitKind : uint8_t {
  restart,        // The controller exited with restart_exit_code.
  shutdown,       // It exited with shutdown_exit_code.
  failure,        // It crashed, exited with another code, or was killed by the watchdog.
  killed,         // Something else terminated it: an operator or the out-of-memory killer.
  unloadable,     // The image file is missing or fails verification.
  machine_error,  // It was not started, for a reason that the fallback image would share.
};

struct ProgramExit {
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
  // Whether the primary is on trial and has never loaded the array's configuration.
  bool is_new_image() const { return state_.on_trial() && !state_.directive().configured(); }

  void set_directive(const wire::BootDirective& directive);

  // Returns the delay before the next boot.
  Duration record_exit(const ProgramExit& exit);

  void check_invariants() const;

 private:
  // Since the primary last changed.
  struct ExitCounts {
    uint32_t consecutive_restarts = 0;
    uint32_t consecutive_failures = 0;
    uint32_t consecutive_crashes = 0;  // Only those of ExitKind::failure.
    uint32_t kills = 0;
  };

  Duration record_failure(const ProgramExit& exit);
  bool should_fall_back(ExitKind kind) const;
  void fall_back(const std::string& reason);
  void start_trial(const wire::FirmwareImage& image);
  void clear_next_image();

  wire::BootState state_;
  ExitCounts counts_;
};

}  // namespace dyad::supervisor
