#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/file.h"
#include "common/boot/boot_policy.h"
#include "common/boot/watchdog.h"

namespace dyad::supervisor {

// Copies `program` to memory, so the bytes that were verified are the bytes that run.
StatusOr<FileDescriptor> create_program_file(std::string_view program);

// A child process in the supervisor's process group, which the kernel kills when the thread that
// started it ends.
class ProgramProcess {
 public:
  // arguments[0] names the component. `supervisor_version` is the caller's.
  static StatusOr<ProgramProcess> start(const FileDescriptor& program_file,
                                        std::vector<std::string> arguments,
                                        const wire::BootState& state,
                                        std::string_view supervisor_version);

  // Neither of these blocks. After poll_exit has returned a value, the process ID is invalid.
  std::optional<Progress> poll_progress() const;
  std::optional<ProgramExit> poll_exit() const;

  void send_signal(int signal_number) const;
  pid_t get_process_id() const { return process_id_; }

 private:
  ProgramProcess(pid_t process_id, FileDescriptor progress_socket);

  pid_t process_id_;
  FileDescriptor progress_socket_;
  TimePoint start_time_;
};

}  // namespace dyad::supervisor
