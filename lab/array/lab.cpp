#include "lab/array/lab.h"

#include <unistd.h>

#include <csignal>
#include <set>

#include "common/base/file_tree.h"
#include "common/base/polling.h"
#include "common/config/profile.h"
#include "lab/array/array_status.h"
#include "lab/array/failure_monitor.h"
#include "lab/array/fault.h"
#include "lab/array/lab_network.h"
#include "lab/array/provisioning.h"

namespace dyad::lab {
namespace {

constexpr std::array controller_nodes{Node::a, Node::b};

std::string get_array_name(size_t index) { return fmt::format("array{}", index + 1); }

std::string get_array_directory(const std::string& fleet_directory, size_t index) {
  return fmt::format("{}/{}", fleet_directory, get_array_name(index));
}

std::string get_inventory_path(const std::string& directory) {
  return fmt::format("{}/{}", directory, inventory_file_name);
}

Status write_inventory(const std::string& directory, size_t array_count) {
  constexpr size_t arrays_per_rack = 10;
  std::string text;
  for (size_t index = 0; index < array_count; ++index) {
    text += fmt::format(
        "[[array]]\nname = \"{0}\"\nprofile = \"{0}/{1}\"\nfailure_domain = \"rack{2}\"\n\n",
        get_array_name(index), profile_file_name, index / arrays_per_rack + 1);
  }
  return write_file_atomically(get_inventory_path(directory), text, 0644);
}

Status check_can_restart(const ArrayLayout& layout, const ArrayOptions& options) {
  if (!path_exists(layout.get_path(profile_file_name)) ||
      !path_exists(layout.get_path(layout.drive_directory))) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the array in {} lacks its {} or its drive directory {}; 'dyad lab down "
                      "--remove' deletes the rest",
                      layout.directory, profile_file_name, layout.drive_directory);
  }
  const std::vector<std::string> stored_lines = format_array_options(layout.options);
  const std::vector<std::string> requested_lines = format_array_options(options);
  const auto [stored, requested] = std::ranges::mismatch(stored_lines, requested_lines);
  if (stored != stored_lines.end()) {
    return make_input_error("{} already holds an array with '{}', not '{}'", layout.directory,
                            *stored, *requested);
  }
  return claim_port_block(layout.ports, layout.directory);
}

Status check_can_restart(const LabSpec& spec, std::span<const LabArray> arrays) {
  if (spec.fleet_size && (has_manifest(spec.directory) || spec.fleet_size != arrays.size())) {
    return make_input_error("{} already holds a lab that was not created with --arrays {}",
                            spec.directory, *spec.fleet_size);
  }
  for (const LabArray& array : arrays) {
    RETURN_IF_ERROR(check_can_restart(array.get_layout(), spec.options));
  }
  return {};
}

Status create_arrays(const LabSpec& spec, std::vector<LabArray>& arrays) {
  if (spec.fleet_size && path_exists(get_inventory_path(spec.directory))) {
    return make_error(StatusCode::kAlreadyExists,
                      "a new fleet would overwrite {}; use another directory",
                      get_inventory_path(spec.directory));
  }
  for (size_t index = 0; index < spec.fleet_size.value_or(1); ++index) {
    const std::string directory =
        spec.fleet_size ? get_array_directory(spec.directory, index) : spec.directory;
    ASSIGN_OR_RETURN(LabArray array, create_array(directory, spec.options, spec.lifetime));
    arrays.push_back(std::move(array));
  }
  return {};
}

Status start_all_nodes(const LabArray& array) {
  array.signal_nodes(all_nodes, SIGCONT);
  RETURN_IF_ERROR(LabNetwork(array.get_layout()).create_namespaces());
  if (array.get_layout().options.uses_link_proxy()) {
    RETURN_IF_ERROR(array.start_node(Node::proxy));
  }
  RETURN_IF_ERROR(inject_fault(array, {.kind = FaultKind::heal}));
  for (const Node node : {Node::enclosure, Node::a, Node::b}) {
    RETURN_IF_ERROR(array.start_node(node));
  }
  return {};
}

// An array with a drained controller stays solo until the operator rejoins it.
bool is_ready(const ArrayStatus& status) {
  return std::ranges::any_of(status.controllers, &ControllerStatus::is_drained)
             ? status.state != "offline"
             : status.is_balanced();
}

Status wait_until_ready(const LabArray& array, FailureMonitor& monitor) {
  const ArrayLayout& layout = array.get_layout();
  // A first boot allocates the cache file, and a later one may have to resync it.
  const Duration timeout = 60s + 20s * static_cast<int>(layout.options.cache_bytes / gib);
  ASSIGN_OR_RETURN(StatusReader reader, StatusReader::create(layout));
  std::string last_status;
  const auto check_ready = [&]() -> StatusOr<bool> {
    for (const Node node : {Node::enclosure, Node::a, Node::b}) {
      RETURN_IF_ERROR(array.check_running(node));
    }
    if (const auto failures = monitor.read_new_failures(); !failures.empty()) {
      return absl::InternalError(failures.front());
    }
    bool are_both_ready = true;
    for (const Slot slot : all_slots) {
      const StatusOr<ArrayStatus> status = reader.read_status(slot);
      last_status = status.ok() ? describe_status(*status) : get_message(status.status());
      if (status.ok() && !status->listen_error.empty()) {
        return absl::InternalError(status->listen_error);
      }
      are_both_ready &= status.ok() && is_ready(*status);
    }
    return are_both_ready;
  };
  const Status status = wait_until("a redundant, balanced array", timeout, check_ready, 20ms);
  if (status.ok()) {
    return {};
  }
  return make_error(status.code(), "{}\n  last status: {}\n  logs: {}/*.log", get_message(status),
                    last_status, layout.directory);
}

Status start_arrays(std::span<const LabArray> arrays) {
  std::vector<FailureMonitor> monitors;
  for (const LabArray& array : arrays) {
    monitors.emplace_back(array.get_layout());
    RETURN_IF_ERROR(start_all_nodes(array));
  }
  for (size_t index = 0; index < arrays.size(); ++index) {
    RETURN_IF_ERROR(wait_until_ready(arrays[index], monitors[index]));
  }
  return {};
}

// A guard has left its controller's session, but still has its working directory.
std::vector<ProcessId> list_exit_guards(std::span<const LabArray> arrays) {
  std::set<std::string> directories;
  for (const LabArray& array : arrays) {
    directories.insert(array.get_layout().directory);
  }
  std::vector<ProcessId> guards;
  for (const ProcessInfo& process : list_processes()) {
    if (process.name == "dyad-exit-guard" &&
        directories.contains(read_symlink(fmt::format("/proc/{}/cwd", process.id.pid)))) {
      guards.push_back(process.id);
    }
  }
  return guards;
}

}  // namespace

StatusOr<std::vector<LabArray>> find_arrays(const std::string& directory,
                                            ProcessLifetime lifetime) {
  const bool is_fleet = !has_manifest(directory);
  std::vector<LabArray> arrays;
  for (size_t index = 0; index < (is_fleet ? max_array_count : 1); ++index) {
    const std::string path = is_fleet ? get_array_directory(directory, index) : directory;
    if (has_manifest(path)) {
      ASSIGN_OR_RETURN(ArrayLayout layout, load_manifest(path));
      arrays.emplace_back(std::move(layout), lifetime);
    }
  }
  return arrays;
}

StatusOr<std::vector<LabArray>> start_lab(const LabSpec& spec) {
  RETURN_IF_ERROR(create_directories(spec.directory).status());
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(spec.directory));
  ASSIGN_OR_RETURN(std::vector<LabArray> arrays, find_arrays(spec.directory, spec.lifetime));
  const bool is_new = arrays.empty();
  if (!is_new) {
    RETURN_IF_ERROR(check_can_restart(spec, arrays));
  }
  Status status = is_new ? create_arrays(spec, arrays) : Status();
  if (status.ok()) {
    status = start_arrays(arrays);
  }
  if (status.ok() && is_new && spec.fleet_size) {
    status = write_inventory(spec.directory, arrays.size());
  }
  if (status.ok()) {
    return arrays;
  }
  if (kill_arrays(arrays).ok() && is_new) {
    for (const LabArray& array : arrays) {
      remove_array_state(array.get_layout()).IgnoreError();
    }
  }
  return status;
}

Status stop_arrays(std::span<const LabArray> arrays) {
  constexpr Duration exit_timeout = 60s;
  std::vector<ProcessId> processes = list_exit_guards(arrays);
  for (const LabArray& array : arrays) {
    std::ranges::copy(array.list_leaders(all_nodes), std::back_inserter(processes));
    array.signal_nodes(controller_nodes, SIGTERM);
    array.signal_nodes(all_nodes, SIGCONT);
  }
  Status status;
  for (const LabArray& array : arrays) {
    status.Update(array.stop_nodes(controller_nodes, exit_timeout));
    status.Update(array.stop_nodes(all_nodes, exit_timeout));
  }
  status.Update(kill_arrays(arrays));
  // The init process of some containers never reaps.
  wait_until("reaping", 3s, [&] {
    return std::ranges::all_of(processes, is_reaped);
  }).IgnoreError();
  return status;
}

Status kill_arrays(std::span<const LabArray> arrays) {
  // A guard loses its working directory late in its exit, and a controller that boots after the
  // first scan starts a new guard. So there are two scans.
  std::vector<ProcessId> guards = list_exit_guards(arrays);
  Status status;
  for (const LabArray& array : arrays) {
    status.Update(array.kill_nodes(all_nodes));
    status.Update(LabNetwork(array.get_layout()).remove_namespaces());
  }
  std::ranges::copy(list_exit_guards(arrays), std::back_inserter(guards));
  for (const ProcessId& guard : guards) {
    status.Update(wait_for_exit(guard, 60s));
  }
  return status;
}

Status remove_lab(const std::string& directory, std::span<const LabArray> arrays) {
  if (!has_manifest(directory)) {
    RETURN_IF_ERROR(remove_tree(get_inventory_path(directory)));
  }
  for (const LabArray& array : arrays) {
    const ArrayLayout& layout = array.get_layout();
    for (const Node node : all_nodes) {
      RETURN_IF_ERROR(remove_tree(layout.get_log_path(node)));
    }
    RETURN_IF_ERROR(remove_array_state(layout));
    ::rmdir(layout.directory.c_str());
  }
  ::rmdir(directory.c_str());
  return {};
}

}  // namespace dyad::lab
