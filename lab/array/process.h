// Processes that outlive the command that started them.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "common/base/cpu_affinity.h"
#include "common/base/status.h"
#include "common/base/time.h"

namespace dyad::lab {

// The start time distinguishes a process from a later one that reuses its pid.
struct ProcessId {
  pid_t pid = 0;
  uint64_t start_ticks = 0;

  bool operator==(const ProcessId&) const = default;
};

struct ProcessInfo {
  ProcessId id;
  std::string name;
  pid_t group_id = 0;
  Duration user_time{};
  Duration kernel_time{};
  bool is_stopped = false;
  bool has_exited = false;  // All threads have ended, but the parent has not reaped it yet.
};

struct ProcessSpec {
  std::vector<std::string> arguments;  // The first is the program's absolute path.
  std::vector<std::string> variables;  // "NAME=value", added to the inherited environment.
  std::string working_directory;
  std::string log_path;  // Standard output and standard error are appended to it.
  bool dies_with_parent = false;
  CpuList cpus;  // If it is empty, the process inherits its CPUs.
};

// Starts the leader of a new session and process group. It inherits no file descriptor.
StatusOr<ProcessId> start_process(const ProcessSpec& spec);

std::vector<ProcessInfo> list_processes();
// The IDs, names and CPU times are those of the threads.
std::vector<ProcessInfo> list_threads(pid_t pid);
// Returns the children of the process's first thread.
std::vector<ProcessInfo> list_children(pid_t pid);
bool is_running(const ProcessId& id);
// Until its parent reaps it, a process that has exited still shows in the process table.
bool is_reaped(const ProcessId& id);

// Does nothing if the leader has exited.
void signal_group(const ProcessId& leader, int signal_number);

// Reaps the process too, if it is a child. Cleanup relies on it, so signals do not cancel it.
Status wait_for_exit(const ProcessId& id, Duration timeout);

// Returns nullopt while the child runs. Otherwise reaps it and returns its exit code, or 128 plus
// the number of the signal that ended it.
std::optional<int> poll_exit_code(const ProcessId& child);

Status save_process_id(const std::string& path, const ProcessId& id);
// Returns nullopt if the file is absent, or was written before the machine's last boot.
std::optional<ProcessId> load_process_id(const std::string& path);

}  // namespace dyad::lab
