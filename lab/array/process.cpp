#include "lab/array/process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "common/base/bytes.h"
#include "common/base/file.h"
#include "common/base/file_tree.h"
#include "common/base/pointer_array.h"

namespace dyad::lab {
namespace {

std::optional<ProcessInfo> read_process_info(pid_t pid, std::string_view directory = "/proc") {
  // Indexes of the fields after the name, which is in parentheses and may contain any character.
  constexpr size_t state_index = 0;
  constexpr size_t group_index = 2;
  constexpr size_t user_ticks_index = 11;
  constexpr size_t kernel_ticks_index = 12;
  constexpr size_t thread_count_index = 17;
  constexpr size_t start_time_index = 19;

  const std::string text =
      read_file(fmt::format("{}/{}/stat", directory, pid), 4 * kib).value_or("");
  const size_t name_begin = text.find('(') + 1;
  const size_t name_end = text.rfind(") ");
  if (name_end == std::string::npos) {
    return std::nullopt;
  }
  const std::vector<std::string> fields = absl::StrSplit(text.substr(name_end + 2), ' ');
  ProcessInfo info{.id = {.pid = pid}, .name = text.substr(name_begin, name_end - name_begin)};
  if (fields.size() <= start_time_index || !absl::SimpleAtoi(fields[group_index], &info.group_id) ||
      !absl::SimpleAtoi(fields[start_time_index], &info.id.start_ticks)) {
    return std::nullopt;
  }
  const Duration tick = Duration(1s) / ::sysconf(_SC_CLK_TCK);
  info.user_time = tick * std::strtoll(fields[user_ticks_index].c_str(), nullptr, 10);
  info.kernel_time = tick * std::strtoll(fields[kernel_ticks_index].c_str(), nullptr, 10);
  info.is_stopped = fields[state_index] == "T" || fields[state_index] == "t";
  info.has_exited = fields[state_index] == "X" ||
                    (fields[state_index] == "Z" && fields[thread_count_index] == "1");
  return info;
}

// Skips the names that are no task's ID.
std::vector<ProcessInfo> read_tasks(const std::vector<std::string>& names,
                                    std::string_view directory) {
  std::vector<ProcessInfo> processes;
  for (const std::string& name : names) {
    pid_t pid = 0;
    if (auto info =
            absl::SimpleAtoi(name, &pid) ? read_process_info(pid, directory) : std::nullopt) {
      processes.push_back(*std::move(info));
    }
  }
  return processes;
}

std::vector<ProcessInfo> list_tasks(const std::string& directory) {
  return read_tasks(list_directory(directory), directory);
}

std::string read_boot_id() {
  return read_file("/proc/sys/kernel/random/boot_id", kib).value_or("");
}

std::vector<std::string> build_environment(std::vector<std::string> variables) {
  for (char** entry = environ; *entry != nullptr; ++entry) {
    variables.emplace_back(*entry);
  }
  return variables;
}

// Runs between fork and exec, so it calls only async-signal-safe functions. Returns on failure.
void execute_program(const ProcessSpec& spec, char* const* arguments, char* const* environment,
                     pid_t parent_id, int input_descriptor, int log_descriptor) {
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  if (spec.dies_with_parent &&
      (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent_id)) {
    return;
  }
  if (!spec.cpus.empty()) {
    const cpu_set_t cpus = make_cpu_set(spec.cpus);
    ::sched_setaffinity(0, sizeof(cpus), &cpus);
  }
  if (::setsid() >= 0 && ::chdir(spec.working_directory.c_str()) == 0 &&
      ::dup2(input_descriptor, STDIN_FILENO) >= 0 && ::dup2(log_descriptor, STDOUT_FILENO) >= 0 &&
      ::dup2(log_descriptor, STDERR_FILENO) >= 0) {
    ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
    ::execve(arguments[0], arguments, environment);
  }
}

}  // namespace

StatusOr<ProcessId> start_process(const ProcessSpec& spec) {
  const std::vector<std::string> variables = build_environment(spec.variables);
  const std::vector<char*> environment = make_pointer_array(variables);
  const std::vector<char*> arguments = make_pointer_array(spec.arguments);
  ASSIGN_OR_RETURN(const FileDescriptor input, open_file("/dev/null", O_RDONLY));
  ASSIGN_OR_RETURN(const FileDescriptor log,
                   open_file(spec.log_path, O_WRONLY | O_CREAT | O_APPEND, 0644));
  // The child reports errno through this pipe. A successful exec closes it instead.
  std::array<int, 2> pipe_descriptors{};
  if (::pipe2(pipe_descriptors.data(), O_CLOEXEC) != 0) {
    return make_errno_error("cannot create a pipe");
  }
  const FileDescriptor error_reader(pipe_descriptors[0]);
  FileDescriptor error_writer(pipe_descriptors[1]);

  const pid_t parent_id = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) {
    return make_errno_error("cannot fork");
  }
  if (pid == 0) {
    execute_program(spec, arguments.data(), environment.data(), parent_id, input.get(), log.get());
    std::ignore = ::write(error_writer.get(), &errno, sizeof(int));
    ::_exit(EXIT_FAILURE);
  }
  error_writer.reset();
  int error_number = ESRCH;
  const bool has_failed =
      TEMP_FAILURE_RETRY(::read(error_reader.get(), &error_number, sizeof(error_number))) != 0;
  const std::optional<ProcessInfo> info = read_process_info(pid);
  if (has_failed || !info) {
    return absl::ErrnoToStatus(error_number, "cannot start " + spec.arguments.front());
  }
  return info->id;
}

std::vector<ProcessInfo> list_processes() { return list_tasks("/proc"); }

std::vector<ProcessInfo> list_threads(pid_t pid) {
  return list_tasks(fmt::format("/proc/{}/task", pid));
}

std::vector<ProcessInfo> list_children(pid_t pid) {
  const std::string text =
      read_file(fmt::format("/proc/{0}/task/{0}/children", pid), 64 * kib).value_or("");
  return read_tasks(absl::StrSplit(text, ' '), "/proc");
}

bool is_running(const ProcessId& id) {
  const std::optional<ProcessInfo> info = read_process_info(id.pid);
  return info && info->id == id && !info->has_exited;
}

bool is_reaped(const ProcessId& id) {
  const std::optional<ProcessInfo> info = read_process_info(id.pid);
  return !info || info->id != id;
}

void signal_group(const ProcessId& leader, int signal_number) {
  if (is_running(leader)) {
    ::killpg(leader.pid, signal_number);
  }
}

Status wait_for_exit(const ProcessId& id, Duration timeout) {
  const FileDescriptor handle(static_cast<int>(::syscall(SYS_pidfd_open, id.pid, 0U)));
  const std::optional<ProcessInfo> info = read_process_info(id.pid);
  if (!info || info->id != id) {
    return {};
  }
  pollfd request{.fd = handle.get(), .events = POLLIN};
  if (!info->has_exited && handle.is_open()) {
    TEMP_FAILURE_RETRY(::poll(&request, 1, static_cast<int>(to_milliseconds(timeout))));
  }
  if (request.revents == 0 && is_running(id)) {
    return make_error(StatusCode::kDeadlineExceeded, "process {} ({}) still runs after {} ms",
                      id.pid, info->name, to_milliseconds(timeout));
  }
  poll_exit_code(id);
  return {};
}

std::optional<int> poll_exit_code(const ProcessId& child) {
  int wait_status = 0;
  if (::waitpid(child.pid, &wait_status, WNOHANG) != child.pid) {
    return std::nullopt;
  }
  return WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 128 + WTERMSIG(wait_status);
}

Status save_process_id(const std::string& path, const ProcessId& id) {
  return write_file(path, fmt::format("{} {} {}", id.pid, id.start_ticks, read_boot_id()));
}

std::optional<ProcessId> load_process_id(const std::string& path) {
  const std::vector<std::string> fields = absl::StrSplit(read_file(path, kib).value_or(""), ' ');
  ProcessId id;
  if (fields.size() == 3 && absl::SimpleAtoi(fields[0], &id.pid) && id.pid > 1 &&
      absl::SimpleAtoi(fields[1], &id.start_ticks) && fields[2] == read_boot_id()) {
    return id;
  }
  return std::nullopt;
}

}  // namespace dyad::lab
