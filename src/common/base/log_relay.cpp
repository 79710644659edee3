// A thread could not replace the relay process: a write to a frozen file system is uninterruptible,
// so it would keep a killed or fenced controller's sockets and locks open
// (journal/decisions/log-relay.md).
#include "common/base/log_relay.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>

#include "common/base/bytes.h"
#include "common/base/file.h"

namespace dyad {
namespace {

constexpr int queue_bytes = 256 * kib;  // About 2,000 lines.
constexpr int exit_flush_timeout_ms = 1000;

// The read end of a pipe whose only write end the relay holds.
int relay_exit_descriptor = -1;

struct Pipe {
  FileDescriptor read_end;
  FileDescriptor write_end;
};

StatusOr<Pipe> create_pipe() {
  std::array<int, 2> descriptors{};
  if (::pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return make_errno_error("cannot create a pipe for the log");
  }
  return Pipe{FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

bool can_stderr_block() {
  struct stat attributes{};
  return ::fstat(STDERR_FILENO, &attributes) == 0 &&
         !(S_ISFIFO(attributes.st_mode) && (::fcntl(STDERR_FILENO, F_GETFL) & O_NONBLOCK) != 0);
}

// Each read empties the pipe, so it ends with a whole line. After a write error, such as ENOSPC,
// the relay drops that input and continues.
void copy_input_to_stderr() {
  static std::array<char, queue_bytes> buffer;
  ssize_t input_bytes = 0;
  while ((input_bytes = ::read(STDIN_FILENO, buffer.data(), buffer.size())) > 0) {
    std::string_view text(buffer.data(), input_bytes);
    ssize_t written_bytes = 0;
    while (!text.empty() &&
           (written_bytes = ::write(STDERR_FILENO, text.data(), text.size())) > 0) {
      text.remove_prefix(written_bytes);
    }
  }
}

// Runs in a child process, and forks again so that the relay is nobody's child. Only the end of its
// input stops the relay: it is outside the service's session, and blocks all signals.
[[noreturn]] void detach_relay(int input_descriptor, int exit_descriptor) {
  sigset_t all_signals;
  ::sigfillset(&all_signals);
  ::sigprocmask(SIG_SETMASK, &all_signals, nullptr);
  ::setsid();
  ::prctl(PR_SET_NAME, "dyad-log-relay");
  ::dup2(input_descriptor, STDIN_FILENO);
  ::dup2(exit_descriptor, STDOUT_FILENO);
  ::closefrom(STDERR_FILENO + 1);
  const pid_t relay_id = ::chdir("/") == 0 ? ::fork() : -1;
  if (relay_id == 0) {
    copy_input_to_stderr();
  }
  ::_exit(relay_id < 0 ? EXIT_FAILURE : EXIT_SUCCESS);
}

// systemd kills the relay once the service's main process has exited.
[[maybe_unused]] void wait_for_relay_exit() {
  ::close(STDERR_FILENO);
  pollfd relay{.fd = relay_exit_descriptor};
  ::poll(&relay, 1, exit_flush_timeout_ms);
}

}  // namespace

Status start_log_relay() {
  std::signal(SIGPIPE, SIG_IGN);
  if (!can_stderr_block()) {
    return {};
  }
  ASSIGN_OR_RETURN(const Pipe queue, create_pipe());
  ASSIGN_OR_RETURN(Pipe exit_pipe, create_pipe());
  ::fcntl(queue.write_end.get(), F_SETPIPE_SZ, queue_bytes);
  ::fcntl(queue.write_end.get(), F_SETFL, O_NONBLOCK);
  const pid_t child_id = ::fork();
  if (child_id == 0) {
    detach_relay(queue.read_end.get(), exit_pipe.write_end.get());
  }
  // If SIGCHLD is ignored, waitpid fails after the child's exit and leaves wait_status at 0.
  int wait_status = 0;
  if (child_id < 0 || (::waitpid(child_id, &wait_status, 0) == child_id && wait_status != 0)) {
    return make_error(StatusCode::kResourceExhausted, "cannot fork the log relay");
  }
  ::dup2(queue.write_end.get(), STDERR_FILENO);
  relay_exit_descriptor = exit_pipe.read_end.release();
#ifndef DYAD_HAS_SANITIZER  // LeakSanitizer writes its report after the atexit handlers.
  std::atexit(wait_for_relay_exit);
#endif
  return {};
}

}  // namespace dyad
