#include "lab/cli/lab_command.h"

#include <absl/strings/str_join.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "admin/cli/option_set.h"
#include "common/base/file_tree.h"
#include "common/base/limits.h"
#include "common/base/network_namespace.h"
#include "common/base/pointer_array.h"
#include "common/base/polling.h"
#include "common/base/units.h"
#include "common/config/node_config.h"
#include "common/config/parity.h"
#include "common/config/profile.h"
#include "lab/array/enclosure_admin.h"
#include "lab/array/fault.h"
#include "lab/array/lab.h"
#include "lab/array/lab_network.h"
#include "lab/cli/scenario_command.h"

namespace dyad::cli {
namespace {

using Json = nlohmann::ordered_json;

StatusOr<uint32_t> parse_block_size(const std::string& text) {
  const uint64_t size_bytes = parse_size(text).value_or(0);
  if (size_bytes != sector_bytes && size_bytes != page_bytes) {
    return make_input_error("expected 512 or 4096, not '{}'", text);
  }
  return static_cast<uint32_t>(size_bytes);
}

OptionSet<lab::ArrayOptions> add_array_options(const Command& command) {
  using Options = lab::ArrayOptions;
  OptionSet<Options> set(command);
  set.add_option("--volumes", "Number of volumes, vol1 to volN (default: 96)",
                 &Options::volume_count, parse_count<max_volume_count>);
  set.add_option("--volume-size", "Size of each volume (default: 16GiB)", &Options::volume_bytes,
                 parse_size);
  set.add_option("--block-size", "512 or 4096 (default)", &Options::block_bytes, parse_block_size);
  set.add_option("--cache-size", "Dirty data that the array can hold (default: 8GiB)",
                 &Options::cache_bytes, parse_size);
  set.add_option("--cache-dir", "Put the cache files under this directory instead of DIR",
                 &Options::cache_directory, get_canonical_path);
  set.add_option("--drive-dir", "Put the drive files under this directory instead of DIR",
                 &Options::drive_directory, get_canonical_path);
  set.add_option("--drive-size", "Size of each of the 24 drives (default: 15TiB)",
                 &Options::drive_bytes, parse_size);
  set.add_list("--drive-device",
               "The absolute path of a blank block device for the drives; repeatable",
               &Options::drive_devices);
  set.add_option("--map-cache-size", "Memory of each controller for the block maps (default: 1GiB)",
                 &Options::map_cache_bytes, parse_size);
  set.add_option("--drive-write-rate",
                 "Cap per second on all drives together; 0 is none (default: 1GB)",
                 &Options::drive_write_rate, parse_size);
  set.add_option("--cores", "I/O threads per controller (default: a fifth of the CPUs, 1 to 8)",
                 &Options::core_count, parse_count<max_core_count>);
  set.add_list("--host-nqn", "Map every volume to this NVMe host; repeatable", &Options::host_nqns);
  set.add_list("--host-iqn", "Map every volume to this iSCSI host; repeatable",
               &Options::host_iqns);
  set.add_option("--firmware",
                 "An image file, or the build's 'current' (default), 'previous' or 'next'",
                 &Options::firmware_path, lab::resolve_firmware_path);
  set.add_option("--format-level", "The new array's format level (default: the firmware's highest)",
                 &Options::max_format_level, parse_count<format_levels.max>);
  set.add_option("--parity", "2 (default), or 0, which fewer than five devices need",
                 &Options::parity_count, parse_parity_count);
  set.add_option("--program-dir", "Run the dyad-enclosure and dyad-supervisor in this directory",
                 &Options::program_directory, get_canonical_path);
  set.add_list("--setting", "KEY=VALUE for both controllers' configuration files; repeatable",
               &Options::controller_settings);
  set.add_flag("--shared-cpus",
               "Do not give each I/O thread a CPU of its own, even on a large machine",
               &Options::has_dedicated_cpus, false);
  set.add_flag("--link-faults",
               "Route the links through a proxy, so that they can be cut or limited",
               &Options::has_link_faults, true);
  set.add_flag("--network-namespaces", "Give each node its own namespace and addresses; needs root",
               &Options::has_network_namespaces, true);
  set.add_flag("--ipv6", "With --network-namespaces: give the portals IPv6 addresses",
               &Options::has_ipv6_portals, true);
  set.add_flag("--no-battery", "Do not declare the caches battery-backed", &Options::lacks_battery,
               true);
  set.add_option("--io-backend", "auto (default), io_uring or epoll", &Options::io_backend,
                 parse_io_backend);
  return set;
}

Status print_arrays(std::span<const lab::LabArray> arrays, bool as_json) {
  Json documents = Json::array();
  for (const lab::LabArray& array : arrays) {
    const std::string& directory = array.get_layout().directory;
    ASSIGN_OR_RETURN(const Profile profile, load_profile(directory));
    std::vector<std::string> portals;
    for (const auto& endpoints : profile.nvme_portals) {
      for (const Endpoint& endpoint : endpoints) {
        portals.push_back(to_string(endpoint));
      }
    }
    documents.push_back(
        {{"directory", directory}, {"nqn", profile.nqn}, {"nvme_portals", portals}});
    if (!as_json) {
      fmt::print("{} is up\n  nqn: {}\n  NVMe/TCP portals: {}\n", directory, profile.nqn,
                 absl::StrJoin(portals, " "));
    }
  }
  if (as_json) {
    const Json document{{"arrays", documents}};
    fmt::print("{}\n", document.dump(2, ' ', false, Json::error_handler_t::replace));
  }
  return {};
}

void add_up_command(const Command& parent) {
  const Command command =
      parent.add_subcommand("up", "Create a lab, or restart one with its data and addresses");
  const std::string& directory = command.add_argument("DIR", "The lab directory");
  const OptionSet array_options = add_array_options(command);
  OptionSet<lab::LabSpec> lab_options(command);
  lab_options.add_option("--arrays", "Create a fleet: DIR/array1 to DIR/arrayN, and DIR/fleet.toml",
                         &lab::LabSpec::fleet_size, parse_count<lab::max_array_count>);
  command.set_action([&directory, array_options, lab_options](const GlobalOptions& global) {
    ASSIGN_OR_RETURN(lab::LabSpec spec, lab_options.read_options({.directory = directory}));
    ASSIGN_OR_RETURN(const auto existing_arrays, lab::find_arrays(directory));
    const lab::ArrayOptions defaults = existing_arrays.empty()
                                           ? lab::make_default_options(spec.fleet_size.value_or(1))
                                           : existing_arrays.front().get_layout().options;
    ASSIGN_OR_RETURN(spec.options, array_options.read_options(defaults));
    install_cancellation_handler();
    ASSIGN_OR_RETURN(const auto arrays, lab::start_lab(spec));
    return print_arrays(arrays, global.json);
  });
}

void add_down_command(const Command& parent) {
  const Command command = parent.add_subcommand("down", "Stop every process of a lab");
  const std::string& directory = command.add_argument("DIR", "The lab directory");
  const bool& removes_files = command.add_flag("--remove", "Also delete its data, keys and logs");
  command.set_action([&](const GlobalOptions&) {
    ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(directory));
    ASSIGN_OR_RETURN(const auto arrays, lab::find_arrays(directory));
    if (arrays.empty()) {
      return lab::load_manifest(directory).status();
    }
    RETURN_IF_ERROR(removes_files ? lab::kill_arrays(arrays) : lab::stop_arrays(arrays));
    return removes_files ? lab::remove_lab(directory, arrays) : Status();
  });
}

Status change_array(const std::string& directory,
                    absl::FunctionRef<Status(const lab::LabArray&)> apply_change) {
  ASSIGN_OR_RETURN(const FileDescriptor lock, lock_directory(directory));
  ASSIGN_OR_RETURN(lab::ArrayLayout layout, lab::load_manifest(directory));
  return apply_change(lab::LabArray(std::move(layout)));
}

void add_fault_command(const Command& parent) {
  const Command command =
      parent.add_subcommand("fault", "Inject a fault, without waiting for recovery");
  const std::string& directory = command.add_argument("DIR", "The directory of one array");
  const std::string& name = command.add_argument(
      "FAULT",
      "kill, pause, resume, restart, replace, power-loss, battery-failure, "
      "overwrite-cache, copy-drives, swap-drives, cut, limit, heal, fail-drive, "
      "hang-drive, slow-drive, repair-drive or corrupt-drive");
  const std::vector<std::string>& target_words = command.add_list(
      "TARGET",
      "a, b, both or enclosure; for cut: mirror, enclosure-a|b or hosts-a|b; for limit: those, "
      "enclosure, hosts, port-a|b or all, and then rate=SIZE, delay=TIME or queue=TIME; for a "
      "drive: 0 to 23",
      /*required=*/false);
  const std::string& firmware =
      command.add_option("--firmware", "The image of a replacement (default: the factory image)");
  command.set_action([&](const GlobalOptions&) {
    std::string firmware_path;
    if (!firmware.empty()) {
      ASSIGN_OR_RETURN(firmware_path, lab::resolve_firmware_path(firmware));
    }
    const std::string target = absl::StrJoin(target_words, " ");
    ASSIGN_OR_RETURN(const lab::Fault fault, lab::parse_fault(name, target, firmware_path));
    return change_array(directory, [&](const auto& array) { return inject_fault(array, fault); });
  });
}

void add_exec_command(const Command& parent) {
  const Command command = parent.add_subcommand("exec", "Run a command in the hosts' network");
  const std::string& directory = command.add_argument("DIR", "The directory of one array");
  const std::vector<std::string>& arguments =
      command.add_list("COMMAND", "The program and its arguments, after --", /*required=*/true);
  command.set_action([&](const GlobalOptions&) {
    ASSIGN_OR_RETURN(const lab::ArrayLayout layout, lab::load_manifest(directory));
    RETURN_IF_ERROR(enter_network_namespace(lab::LabNetwork(layout).get_host_namespace_path()));
    ::execvp(arguments.front().c_str(), make_pointer_array(arguments).data());
    return make_errno_error("cannot run " + arguments.front());
  });
}

void add_drive_rate_command(const Command& parent) {
  const Command command =
      parent.add_subcommand("drive-rate", "Change the cap on the drives' write rate");
  const std::string& directory = command.add_argument("DIR", "The directory of one array");
  const std::string& rate_text = command.add_argument("RATE", "Bytes per second; 0 is no cap");
  command.set_action([&](const GlobalOptions&) {
    ASSIGN_OR_RETURN(const uint64_t rate, parse_size(rate_text));
    return change_array(directory,
                        [&](const auto& array) { return set_drive_write_rate(array, rate); });
  });
}

}  // namespace

void add_lab_commands(const Command& program) {
  const Command parent = program.add_subcommand("lab", "Run whole arrays as local processes");
  add_up_command(parent);
  add_down_command(parent);
  add_fault_command(parent);
  add_exec_command(parent);
  add_drive_rate_command(parent);
  add_scenario_commands(parent);
}

}  // namespace dyad::cli
