#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/file.h"
#include "common/boot/boot_policy.h"
#include "common/boot/watchdog.h"

namespace dyad::supervisor {

// A child process in the supervisor's process group, which the kernel kills when the thread that
// started it ends.
class ControllerProcess {
 public:
  // Runs `program` from memory, so the bytes that were verified are the bytes that run.
  static StatusOr<ControllerProcess> start(std::string_view program,
                                           std::vector<std::string> arguments,
                                           const wire::BootState& state);

  // Neither of these blocks. After poll_exit has returned a value, the process ID is invalid.
  std::optional<Progress> poll_progress() const;
  std::optional<ControllerExit> poll_exit() const;

  void send_signal(int signal_number) const;
  pid_t get_process_id() const { return process_id_; }

 private:
  ControllerProcess(pid_t process_id, FileDescriptor progress_socket);

  pid_t process_id_;
  FileDescriptor progress_socket_;
  TimePoint start_time_;
};

}  // namespace dyad::supervisor
