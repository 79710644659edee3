// The hand-written description of an array's three machines. docs/install.md lists its keys.
#pragma once

#include "common/config/array_config.h"

namespace dyad::install {

constexpr std::string_view enclosure_node_name = "enclosure";

struct NodeSpec {
  std::string name;  // "enclosure", "a" or "b".
  // A command that runs its further arguments as root on the node's machine. It may be empty.
  std::vector<std::string> remote_shell;
  std::string data_directory;  // For the drive files or the cache file, on that machine.
  bool cache_battery_backed = false;
};

struct ArrayFile {
  std::string directory;  // The file's own directory, which also holds the array's credentials.
  ArraySpec spec;
  Endpoint enclosure_address;
  uint64_t drive_bytes = 0;  // 0 if there are devices.
  std::vector<std::string> drive_devices;
  uint32_t parity_count = 0;
  std::vector<std::string> trusted_key_files;
  std::vector<NodeSpec> nodes;  // The enclosure, a and b.

  const NodeSpec& get_controller(Slot slot) const { return nodes.at(1 + to_index(slot)); }
  std::string get_path(std::string_view name) const {
    return fmt::format("{}/{}", directory, name);
  }
};

// `default_key_file` is trusted if the file names no trusted keys.
StatusOr<ArrayFile> load_array_file(const std::string& path, const std::string& default_key_file);

}  // namespace dyad::install
