#include "supervisor/program_process.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <map>

#include "common/base/pointer_array.h"
#include "common/boot/environment.h"
#include "common/boot/exit_codes.h"
#include "common/boot/memory_file.h"

namespace dyad::supervisor {
namespace {

constexpr int exec_failure_exit_code = 126;

std::vector<std::string> make_environment(const std::map<std::string, std::string>& overrides) {
  std::vector<std::string> environment;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!overrides.contains(std::string(*entry, std::strcspn(*entry, "=")))) {
      environment.emplace_back(*entry);
    }
  }
  for (const auto& [name, value] : overrides) {
    environment.push_back(fmt::format("{}={}", name, value));
  }
  return environment;
}

// Runs between fork and exec, so it calls only async-signal-safe functions.
[[noreturn]] void execute_program(pid_t parent_id, int program_descriptor, int progress_descriptor,
                                  char* const* arguments, char* const* environment) {
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  // The parent may have died before prctl took effect.
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent_id) {
    ::fcntl(progress_descriptor, F_SETFD, 0);
    // The interpreter of a script opens the program through this descriptor.
    ::fcntl(program_descriptor, F_SETFD, 0);
    ::fexecve(program_descriptor, arguments, environment);
  }
  ::_exit(exec_failure_exit_code);
}

ProgramExit classify_exit(int wait_status) {
  if (WIFSIGNALED(wait_status)) {
    const int signal_number = WTERMSIG(wait_status);
    const bool external = signal_number == SIGKILL || signal_number == SIGTERM;
    return {external ? ExitKind::killed : ExitKind::failure,
            fmt::format("{} signal {} ({})", external ? "was ended by" : "crashed with",
                        signal_number, ::strsignal(signal_number))};
  }
  switch (const int exit_code = WEXITSTATUS(wait_status)) {
    case restart_exit_code:
      return {ExitKind::restart, "requested a restart"};
    case shutdown_exit_code:
      return {ExitKind::shutdown, "shut down"};
    case exec_failure_exit_code:
      return {ExitKind::failure, "could not be executed"};
    default:
      // A program exits with 0 only after a termination signal.
      return {exit_code == 0 ? ExitKind::killed : ExitKind::failure,
              fmt::format("exited with code {}", exit_code)};
  }
}

}  // namespace

StatusOr<FileDescriptor> create_program_file(std::string_view program) {
  FileDescriptor file(create_executable_memory_file("dyad-firmware", MFD_CLOEXEC));
  if (!file.is_open() && errno == EACCES) {
    return make_errno_error(
        "cannot create an executable memory file (vm.memfd_noexec must be 0 or 1)");
  }
  if (!file.is_open() ||
      ::write(file.get(), program.data(), program.size()) != std::ssize(program)) {
    return make_errno_error("cannot copy the program to a memory file");
  }
  return file;
}

StatusOr<ProgramProcess> ProgramProcess::start(const FileDescriptor& program_file,
                                               std::vector<std::string> arguments,
                                               const wire::BootState& state,
                                               std::string_view supervisor_version) {
  std::array<int, 2> descriptors{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, descriptors.data()) != 0) {
    return make_errno_error("cannot create the progress socket");
  }
  FileDescriptor parent_socket(descriptors[0]);
  const FileDescriptor child_socket(descriptors[1]);
  const std::string message = state.SerializeAsString();
  if (::send(parent_socket.get(), message.data(), message.size(), MSG_DONTWAIT) < 0) {
    return make_errno_error("cannot send the boot state");
  }

  std::vector<std::string> environment =
      make_environment({{progress_descriptor_variable, std::to_string(child_socket.get())},
                        {component_variable, arguments.front()},
                        {supervisor_version_variable, std::string(supervisor_version)}});
  const std::vector<char*> argument_pointers = make_pointer_array(arguments);
  const std::vector<char*> environment_pointers = make_pointer_array(environment);
  const pid_t parent_id = ::getpid();
  const pid_t process_id = ::fork();
  if (process_id < 0) {
    return make_errno_error("cannot fork");
  }
  if (process_id == 0) {
    execute_program(parent_id, program_file.get(), child_socket.get(), argument_pointers.data(),
                    environment_pointers.data());
  }
  return ProgramProcess(process_id, std::move(parent_socket));
}

ProgramProcess::ProgramProcess(pid_t process_id, FileDescriptor progress_socket)
    : process_id_(process_id),
      progress_socket_(std::move(progress_socket)),
      start_time_(std::chrono::steady_clock::now()) {}

std::optional<Progress> ProgramProcess::poll_progress() const {
  Progress progress = Progress::starting;
  if (::recv(progress_socket_.get(), &progress, sizeof(progress), MSG_DONTWAIT) <= 0) {
    return std::nullopt;
  }
  return progress;
}

std::optional<ProgramExit> ProgramProcess::poll_exit() const {
  int wait_status = 0;
  if (::waitpid(process_id_, &wait_status, WNOHANG) != process_id_) {
    return std::nullopt;
  }
  ProgramExit exit = classify_exit(wait_status);
  exit.uptime = std::chrono::steady_clock::now() - start_time_;
  return exit;
}

void ProgramProcess::send_signal(int signal_number) const { ::kill(process_id_, signal_number); }

}  // namespace dyad::supervisor
