// A program's end of its link to the supervisor that started it.
#pragma once

#include <optional>

#include "common/base/file.h"
#include "common/boot/watchdog.h"
#include "common/protocol/boot_state.pb.h"

namespace dyad::supervisor {

bool is_supervised();

// Returns the state in which a supervisor started this process, if it sent a valid one.
std::optional<wire::BootState> peek_boot_state();

// Closes the libraries that dyad-firmware passed, which the dynamic linker has mapped, and hides
// them from child processes. Call it before any thread starts.
void close_bundled_libraries();

class SupervisorLink {
 public:
  // Requires is_supervised(), and works once. It also gives the calling thread `program_name`: the
  // kernel named it after the memory file that the supervisor executed.
  static StatusOr<SupervisorLink> open(const char* program_name);

  const wire::BootState& get_boot_state() const { return boot_state_; }
  // Resets the supervisor's watchdog. It does not block.
  void report_progress(Progress progress) const;

 private:
  FileDescriptor socket_;
  wire::BootState boot_state_;
};

}  // namespace dyad::supervisor
