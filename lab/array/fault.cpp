#include "lab/array/fault.h"

#include <absl/strings/numbers.h>

#include <fstream>

#include "common/base/file_tree.h"
#include "common/base/polling.h"
#include "lab/array/drive_faults.h"
#include "lab/array/keyword.h"
#include "lab/array/lab_network.h"
#include "lab/array/links.h"
#include "lab/array/log_reader.h"
#include "lab/array/provisioning.h"
#include "lab/array/spare_drives.h"

namespace dyad::lab {
namespace {

StatusOr<std::vector<Node>> parse_nodes(std::string_view target) {
  constexpr auto names = std::to_array<std::string_view>({"a", "b", "enclosure", "both"});
  if (target == "both") {
    return std::vector{Node::a, Node::b};
  }
  ASSIGN_OR_RETURN(const Node node, parse_keyword<Node>("target", target, names));
  return std::vector{node};
}

Status validate_link_name(std::string_view link_name) {
  const link_proxy::ProxyConfig links = build_proxy_config({});
  std::vector<std::string_view> names;
  for (const auto& [name, routes] : links) {
    names.emplace_back(name);
  }
  return parse_keyword<size_t>("link", link_name, names).status();
}

Status check_running(const LabArray& array, std::span<const Node> nodes) {
  for (const Node node : nodes) {
    if (!array.is_running(node)) {
      return make_error(StatusCode::kFailedPrecondition,
                        "node {0} is not running; the fault 'restart {0}' starts it",
                        to_string(node));
    }
  }
  return {};
}

Status start_nodes(const LabArray& array, std::span<const Node> nodes) {
  for (const Node node : nodes) {
    RETURN_IF_ERROR(array.start_node(node));
  }
  return {};
}

// With network namespaces, no peer sees the nodes' connections end.
Status power_off_nodes(const LabArray& array, std::span<const Node> nodes) {
  if (array.get_layout().options.has_network_namespaces) {
    array.signal_nodes(nodes, SIGSTOP);
    for (const Node node : nodes) {
      RETURN_IF_ERROR(LabNetwork(array.get_layout()).power_off_node(node));
    }
  }
  return array.kill_nodes(nodes);
}

Status replace_controllers(const LabArray& array, const Fault& fault) {
  const ArrayLayout& layout = array.get_layout();
  const std::string image_path =
      fault.firmware_path.empty() ? layout.get_path(factory_image_file_name) : fault.firmware_path;
  RETURN_IF_ERROR(verify_firmware(layout, image_path).status());
  RETURN_IF_ERROR(array.kill_nodes(fault.nodes));
  RETURN_IF_ERROR(power_off_nodes(array, fault.nodes));
  for (const Node node : fault.nodes) {
    RETURN_IF_ERROR(reset_controller(layout, to_slot(node), image_path));
  }
  return start_nodes(array, fault.nodes);
}

// Runs the command for which a battery provides the time.
Status save_cache(const ArrayLayout& layout, Node node) {
  constexpr Duration timeout = 10min;
  const ProcessSpec spec{.arguments = {get_program_path("dyad"), "node", "sync-cache", "--config",
                                       layout.get_config_path(node)},
                         .working_directory = layout.directory,
                         .log_path = layout.get_log_path(node)};
  ASSIGN_OR_RETURN(const ProcessId process, start_process(spec));
  std::optional<int> exit_code;
  RETURN_IF_ERROR(wait_until("the cache to be saved", timeout, [&] {
    exit_code = poll_exit_code(process);
    return exit_code.has_value();
  }));
  return exit_code == 0 ? Status()
                        : make_error(StatusCode::kInternal, "cannot save the cache; {}",
                                     describe_log_tail(spec.log_path));
}

Status cut_power(const LabArray& array, const Fault& fault) {
  const ArrayLayout& layout = array.get_layout();
  RETURN_IF_ERROR(power_off_nodes(array, fault.nodes));
  for (const Node node : fault.nodes) {
    if (get_effective_kind(fault.kind, layout.options) == FaultKind::power_loss) {
      RETURN_IF_ERROR(save_cache(layout, node));
    } else {
      layout.remove_cache(to_slot(node));
    }
  }
  return {};
}

// Copies the partner's cache over that of `slot` without truncating it, as scp does.
Status overwrite_cache(const ArrayLayout& layout, Slot slot) {
  const std::string path = layout.get_path(layout.get_cache_file(slot));
  const std::ifstream source(layout.get_path(layout.get_cache_file(get_partner(slot))));
  std::fstream destination(path, std::ios::in | std::ios::out);
  return destination << source.rdbuf() << std::flush
             ? Status()
             : make_errno_error("cannot copy the partner's cache to " + path);
}

}  // namespace

FaultKind get_effective_kind(FaultKind kind, const ArrayOptions& options) {
  return kind == FaultKind::power_loss && options.lacks_battery ? FaultKind::battery_failure : kind;
}

StatusOr<Fault> parse_fault(std::string_view name, std::string_view target,
                            const std::string& firmware_path) {
  Fault fault{.firmware_path = firmware_path};
  ASSIGN_OR_RETURN(fault.kind, parse_keyword<FaultKind>("fault", name, fault_names));
  if (fault.kind == FaultKind::cut) {
    RETURN_IF_ERROR(validate_link_name(target));
    fault.link_name = target;
  } else if (fault.kind == FaultKind::limit) {
    ASSIGN_OR_RETURN(fault.limit, parse_link_limit(target));
  } else if (fault.has_drive_target()) {
    if (!absl::SimpleAtoi(std::string(target), &fault.drive_index) ||
        fault.drive_index >= drive_count) {
      return make_input_error("invalid drive '{}': expected an index from 0 to {}", target,
                              drive_count - 1);
    }
  } else if (fault.kind != FaultKind::heal) {
    ASSIGN_OR_RETURN(fault.nodes, parse_nodes(target));
  } else if (!target.empty()) {
    return make_input_error("unexpected target '{}': heal restores all links", target);
  }
  if (fault.kind == FaultKind::copy_drives || fault.kind == FaultKind::swap_drives) {
    if (fault.nodes.front() != Node::enclosure) {
      return make_input_error("{} applies only to the enclosure", name);
    }
  } else if (fault.kind >= FaultKind::power_loss && !fault.has_drive_target() &&
             fault.nodes.front() == Node::enclosure) {
    return make_input_error("{} applies only to controllers: use 'kill enclosure'", name);
  }
  if (fault.kind == FaultKind::overwrite_cache && fault.nodes.size() > 1) {
    return make_input_error("{} copies the partner's cache, so its target is a or b", name);
  }
  // The drives hold all of an enclosure's state, and they move to its replacement.
  if (fault.kind == FaultKind::replace && fault.nodes.front() == Node::enclosure) {
    fault.kind = FaultKind::restart;
  }
  if (fault.kind != FaultKind::replace && !firmware_path.empty()) {
    return make_input_error("only the replacement of a controller takes a firmware image");
  }
  return fault;
}

Status inject_fault(const LabArray& array, const Fault& fault) {
  const bool has_link_faults = array.get_layout().options.has_link_faults;
  switch (fault.kind) {
    case FaultKind::kill:
      return array.kill_nodes(fault.nodes);
    case FaultKind::pause:
      RETURN_IF_ERROR(check_running(array, fault.nodes));
      return array.pause_nodes(fault.nodes);
    case FaultKind::resume:
      array.signal_nodes(fault.nodes, SIGCONT);
      return check_running(array, fault.nodes);
    case FaultKind::restart:
      RETURN_IF_ERROR(array.kill_nodes(fault.nodes));
      return start_nodes(array, fault.nodes);
    case FaultKind::replace:
      return replace_controllers(array, fault);
    case FaultKind::power_loss:
    case FaultKind::battery_failure:
      return cut_power(array, fault);
    case FaultKind::overwrite_cache:
      RETURN_IF_ERROR(check_running(array, fault.nodes));
      return overwrite_cache(array.get_layout(), to_slot(fault.nodes.front()));
    case FaultKind::copy_drives:
      if (!array.is_running(Node::enclosure)) {
        return copy_drives_to_spare(array.get_layout());
      }
      RETURN_IF_ERROR(array.kill_nodes(fault.nodes));
      RETURN_IF_ERROR(copy_drives_to_spare(array.get_layout()));
      return start_nodes(array, fault.nodes);
    case FaultKind::swap_drives:
      RETURN_IF_ERROR(array.kill_nodes(fault.nodes));
      return start_enclosure_on_spare(array);
    case FaultKind::fail_drive:
      return set_drive_fault(array, fault.drive_index, DriveFault::failed);
    case FaultKind::hang_drive:
      return set_drive_fault(array, fault.drive_index, DriveFault::hung);
    case FaultKind::slow_drive:
      return set_drive_fault(array, fault.drive_index, DriveFault::slow);
    case FaultKind::repair_drive:
      return set_drive_fault(array, fault.drive_index, DriveFault::none);
    case FaultKind::corrupt_drive:
      return corrupt_drive(array.get_layout(), fault.drive_index);
    case FaultKind::remove_drive:
      return remove_drive(array, fault.drive_index);
    case FaultKind::insert_drive:
      return insert_blank_drive(array, fault.drive_index);
    case FaultKind::cut:
      if (array.get_layout().options.has_network_namespaces) {
        return LabNetwork(array.get_layout()).cut_link(fault.link_name);
      }
      return has_link_faults ? array.send_proxy_request(fault.link_name)
                             : make_error(StatusCode::kFailedPrecondition,
                                          "cut needs an array that was created with --link-faults "
                                          "or --network-namespaces");
    case FaultKind::limit:
      return array.get_layout().options.uses_link_proxy()
                 ? array.send_proxy_request(link_proxy::encode_limit_request(fault.limit))
                 : make_error(StatusCode::kFailedPrecondition,
                              "limit needs an array that was created with --link-faults, and "
                              "without --network-namespaces");
    case FaultKind::heal:
      if (array.get_layout().options.has_network_namespaces) {
        return LabNetwork(array.get_layout()).heal_links();
      }
      return has_link_faults ? array.send_proxy_request(link_proxy::heal_request) : Status();
  }
}

}  // namespace dyad::lab
