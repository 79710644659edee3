#include "lab/array/lab_array.h"

#include <absl/strings/str_join.h>

#include <filesystem>

#include "common/base/file_tree.h"
#include "common/base/network_namespace.h"
#include "common/base/polling.h"
#include "lab/array/cpu_plan.h"
#include "lab/array/lab_network.h"
#include "lab/array/log_reader.h"
#include "lab/link_proxy/proxy_config.h"

namespace dyad::lab {
namespace {

constexpr Duration signal_timeout = 60s;

std::vector<std::string> build_arguments(const ArrayLayout& layout, Node node,
                                         const std::string& config_path) {
  if (node == Node::proxy) {
    return {get_program_path("dyad-link-proxy"), config_path};
  }
  const std::string name = node == Node::enclosure ? "dyad-enclosure" : "dyad-supervisor";
  const std::string& directory = layout.options.program_directory;
  std::vector<std::string> arguments{
      directory.empty() ? get_program_path(name) : directory + "/" + name, "--config", config_path};
  // In the supervisor's process group, dyad-portals shares every fault of the node.
  if (node != Node::enclosure && layout.options.has_network_namespaces) {
    // These paths are relative to the lab, and have no character that the shell interprets.
    const std::string script = fmt::format(
        R"(setpriv --pdeathsig TERM "$0" --firmware-directory {} --state-directory {} --trusted-key {} & exec "$@")",
        ArrayLayout::get_firmware_directory(to_slot(node)),
        ArrayLayout::get_service_directory(node),
        absl::StrJoin(layout.list_trusted_key_paths(), " "));
    arguments.insert(arguments.begin(),
                     {"/bin/sh", "-c", script, get_program_path("dyad-portals")});
  }
  return arguments;
}

// The nodes of a scenario, which are tied to its runner, leave the other CPUs to its hosts.
CpuList select_node_cpus(const ArrayLayout& layout, Node node, ProcessLifetime lifetime) {
  const CpuPlan plan(layout);
  if (node == Node::proxy) {
    return plan.get_shared_cpus();
  }
  return lifetime == ProcessLifetime::tied_to_caller ? plan.get_service_cpus() : layout.cpus;
}

std::string get_request_path(const ArrayLayout& layout) {
  return link_proxy::get_request_path(layout.get_config_path(Node::proxy));
}

std::vector<ProcessInfo> list_members(const std::vector<ProcessId>& leaders) {
  std::vector<ProcessInfo> members =
      leaders.empty() ? std::vector<ProcessInfo>() : list_processes();
  std::erase_if(members, [&](const ProcessInfo& process) {
    return std::ranges::count(leaders, process.group_id, &ProcessId::pid) == 0;
  });
  return members;
}

}  // namespace

bool LabArray::is_running(Node node) const { return !list_leaders({&node, 1}).empty(); }

Status LabArray::check_running(Node node) const {
  if (is_running(node)) {
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition, "node {} is not running; {}", to_string(node),
                    describe_log_tail(layout_.get_log_path(node)));
}

Status LabArray::start_node(Node node, const std::string& config_path) const {
  if (is_running(node)) {
    return {};
  }
  const LabNetwork network(layout_);
  RETURN_IF_ERROR(network.power_on_node(node));
  return run_in_network_namespace(network.get_node_namespace_path(node),
                                  [&] { return start_node_process(node, config_path); });
}

Status LabArray::start_node_process(Node node, const std::string& config_path) const {
  if (node == Node::enclosure) {
    // The kernel closes a killed process's io_uring, and the sockets in it, asynchronously.
    const Endpoint endpoint = layout_.get_enclosure_endpoint();
    RETURN_IF_ERROR(wait_until("another process to release " + to_string(endpoint), 5s,
                               [&] { return check_port_is_free(endpoint).ok(); }));
  } else if (node == Node::proxy) {
    RETURN_IF_ERROR(write_file(get_request_path(layout_), link_proxy::heal_request));
  }
  LogReader log(layout_.get_log_path(node));
  const ProcessSpec spec{.arguments = build_arguments(layout_, node, config_path),
                         .working_directory = layout_.directory,
                         .log_path = layout_.get_log_path(node),
                         .dies_with_parent = lifetime_ == ProcessLifetime::tied_to_caller,
                         .cpus = select_node_cpus(layout_, node, lifetime_)};
  ASSIGN_OR_RETURN(const ProcessId id, start_process(spec));
  if (Status status = save_process_id(layout_.get_pid_path(node), id); !status.ok()) {
    signal_group(id, SIGKILL);
    return status;
  }
  // A log that is a pipe cannot be read back.
  if (node == Node::enclosure && std::filesystem::is_regular_file(spec.log_path)) {
    return wait_until("the enclosure to listen", signal_timeout, [&]() -> StatusOr<bool> {
      RETURN_IF_ERROR(check_running(node));
      return std::ranges::any_of(log.read_new_lines(), [](const std::string& line) {
        return line.find(" info serving ") != std::string::npos;
      });
    });
  }
  return node == Node::proxy ? wait_for_proxy() : Status();
}

std::vector<ProcessId> LabArray::list_leaders(std::span<const Node> nodes) const {
  std::vector<ProcessId> leaders;
  for (const Node node : nodes) {
    if (const auto id = load_process_id(layout_.get_pid_path(node)); id && lab::is_running(*id)) {
      leaders.push_back(*id);
    }
  }
  return leaders;
}

// Reads all pid files first, so that the signals are as nearly simultaneous as possible.
std::vector<ProcessId> LabArray::signal_nodes(std::span<const Node> nodes,
                                              int signal_number) const {
  std::vector<ProcessId> leaders = list_leaders(nodes);
  for (const ProcessId& leader : leaders) {
    ::killpg(leader.pid, signal_number);
  }
  return leaders;
}

Status LabArray::pause_nodes(std::span<const Node> nodes) const {
  const std::vector<ProcessId> leaders = signal_nodes(nodes, SIGSTOP);
  return wait_until("SIGSTOP to take effect", signal_timeout, [&] {
    return std::ranges::all_of(list_members(leaders), [](const ProcessInfo& member) {
      return member.is_stopped || member.has_exited;
    });
  });
}

Status LabArray::kill_nodes(std::span<const Node> nodes) const {
  std::vector<ProcessId> children;
  for (const ProcessId& leader : list_leaders(nodes)) {
    for (const ProcessInfo& child : list_children(leader.pid)) {
      if (child.group_id == leader.pid) {
        children.push_back(child.id);
      }
    }
  }
  const std::vector<ProcessId> leaders = signal_nodes(nodes, SIGKILL);
  // list_members reads all of /proc, on the CPUs that a controller's threads need in order to exit.
  // Its partner detects the crash only after that exit.
  Status status;
  for (const ProcessId& child : children) {
    status.Update(wait_for_exit(child, signal_timeout));
  }
  for (const ProcessInfo& member : list_members(leaders)) {
    status.Update(wait_for_exit(member.id, signal_timeout));
  }
  return status;
}

Status LabArray::stop_nodes(std::span<const Node> nodes, Duration timeout) const {
  const std::vector<ProcessId> leaders = signal_nodes(nodes, SIGTERM);
  signal_nodes(nodes, SIGCONT);
  for (const ProcessId& leader : leaders) {
    wait_for_exit(leader, timeout).IgnoreError();
  }
  return kill_nodes(nodes);
}

Status LabArray::send_proxy_request(std::string_view request) const {
  constexpr std::array nodes{Node::proxy};
  RETURN_IF_ERROR(write_file(get_request_path(layout_), request));
  signal_nodes(nodes, link_proxy::request_signal);
  return wait_for_proxy();
}

Status LabArray::wait_for_proxy() const {
  return wait_until("dyad-link-proxy", signal_timeout, [&]() -> StatusOr<bool> {
    RETURN_IF_ERROR(check_running(Node::proxy));
    return !path_exists(get_request_path(layout_));
  });
}

}  // namespace dyad::lab
