#include "admin/install/array_file.h"

#include <set>

#include "common/base/limits.h"
#include "common/config/names.h"
#include "common/config/parity.h"
#include "common/config/port_edits.h"
#include "common/config/store_config.h"
#include "common/config/toml_table.h"

namespace dyad::install {
namespace {

constexpr uint32_t default_core_count = 4;

// Reads addresses, and refuses one that peers could not connect to or that is used twice.
class AddressReader {
 public:
  PortSpec read_port(const TomlTable& table, std::string_view key) {
    return check_address(table, key, table.get_endpoint(key));
  }

  std::vector<PortSpec> read_ports(const TomlTable& table, std::string_view key) {
    std::vector<PortSpec> ports;
    for (const Endpoint& address : table.get_endpoints(key)) {
      ports.push_back(check_address(table, key, address));
    }
    return ports;
  }

 private:
  PortSpec check_address(const TomlTable& table, std::string_view key, const Endpoint& address) {
    if (address.host.empty()) {
      return {};  // The table has recorded the cause.
    }
    if (const Status status = reserve_address(address, addresses_); !status.ok()) {
      table.reject_value(key, get_message(status));
    }
    return {.listen = address};
  }

  std::set<Endpoint> addresses_;
};

NodeSpec read_node(const TomlTable& table, std::string_view name, std::string_view directory_key) {
  NodeSpec node{.name = std::string(name),
                .remote_shell = table.get_strings("remote_shell"),
                .data_directory = table.get_string(directory_key)};
  if (table.contains(directory_key) && !node.data_directory.starts_with('/')) {
    table.reject_value(directory_key, "expected an absolute path");
  }
  return node;
}

std::vector<std::string> read_devices(const TomlTable& table) {
  constexpr std::string_view key = "drive_devices";
  std::vector<std::string> paths = table.get_strings(key);
  const auto is_absolute = [](const std::string& path) { return path.starts_with('/'); };
  if (table.contains(key) && table.contains("drive_size")) {
    table.reject_value("drive_size",
                       "the size of drive_devices sets it: remove one of the two keys");
  } else if (table.contains(key) && (paths.empty() || paths.size() > drive_count ||
                                     !std::ranges::all_of(paths, is_absolute))) {
    table.reject_value(key, fmt::format("expected 1 to {} absolute paths", drive_count));
  }
  return paths;
}

SlotSpec read_slot(const TomlTable& table, AddressReader& addresses) {
  return {.nvme_ports = addresses.read_ports(table, "nvme_portals"),
          .mirror_port = addresses.read_port(table, "mirror_address"),
          .image_port = addresses.read_port(table, "image_address"),
          .management_port = addresses.read_port(table, "management_address"),
          .iscsi_ports = addresses.read_ports(table, "iscsi_portals")};
}

}  // namespace

StatusOr<ArrayFile> load_array_file(const std::string& path, const std::string& default_key_file) {
  ASSIGN_OR_RETURN(const TomlTable root, TomlTable::load(path));
  const TomlTable enclosure = root.get_table(enclosure_node_name);
  const size_t separator_index = path.rfind('/');
  const bool has_devices = enclosure.contains("drive_devices");
  AddressReader addresses;
  ArrayFile file{
      .directory = separator_index == std::string::npos ? "." : path.substr(0, separator_index),
      .spec = {.name = root.get_string("name"),
               .cache_bytes = root.get_size("cache_size", ArraySpec().cache_bytes),
               .shard_count = static_cast<uint32_t>(
                   root.get_integer("cores", 1, max_shard_count, default_core_count))},
      .enclosure_address = addresses.read_port(enclosure, "address").listen,
      .drive_bytes = round_down(
          has_devices ? enclosure.get_size("drive_size", 0) : enclosure.get_size("drive_size"),
          mib),
      .drive_devices = read_devices(enclosure),
      .parity_count = read_parity_count(enclosure, max_parity_count),
      .trusted_key_files = root.get_paths("trusted_key_files"),
      .nodes = {read_node(enclosure, enclosure_node_name, "drive_directory")}};
  if (const Status status = validate_name("array", file.spec.name);
      root.contains("name") && !status.ok()) {
    root.reject_value("name", get_message(status));
  }
  if (enclosure.contains("drive_size") && file.drive_bytes == 0) {
    enclosure.reject_value("drive_size", "expected at least 1MiB");
  }
  for (const Slot slot : all_slots) {
    const TomlTable table = root.get_table("controller").get_table(to_string(slot));
    file.spec.slots[to_index(slot)] = read_slot(table, addresses);
    file.nodes.push_back(read_node(table, to_string(slot), "cache_directory"));
    file.nodes.back().cache_battery_backed = table.get_bool("cache_battery_backed", false);
  }
  if (file.trusted_key_files.empty()) {
    file.trusted_key_files.push_back(default_key_file);
  }
  RETURN_IF_ERROR(root.validate());
  return file;
}

}  // namespace dyad::install
