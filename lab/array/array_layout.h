// Where a lab array keeps its files, and which addresses it uses. docs/lab.md lists the files.
#pragma once

#include <string>

#include "common/base/cpu_affinity.h"
#include "common/config/profile.h"
#include "lab/array/array_options.h"
#include "lab/array/port_block.h"

namespace dyad::lab {

// A process group of the lab. A controller's group includes its supervisor.
enum class Node : uint8_t { a, b, enclosure, proxy };
constexpr std::array all_nodes{Node::a, Node::b, Node::enclosure, Node::proxy};

constexpr Node to_node(Slot slot) { return slot == Slot::a ? Node::a : Node::b; }
// `node` is a controller.
constexpr Slot to_slot(Node node) { return node == Node::a ? Slot::a : Slot::b; }
constexpr std::string_view to_string(Node node) {
  return std::array{"a", "b", "enclosure", "proxy"}[static_cast<size_t>(node)];
}
using dyad::to_string;

constexpr std::string_view manifest_file_name = "lab.toml";
constexpr std::string_view token_file_name = "token";
constexpr std::string_view certificate_file_name = "certificate.pem";
constexpr std::string_view factory_image_file_name = "factory.img";
constexpr std::string_view key_directory_name = "trusted-keys";
constexpr std::string_view write_audit_file_name = "write-audit.txt";

// The contents of lab.toml.
struct ArrayLayout {
  std::string directory;  // Canonical.
  ArrayOptions options;
  PortBlock ports;
  // The affinity mask of the command that created the array. Every start of a node uses it.
  CpuList cpus = list_allowed_cpus();
  // Absolute, or relative to `directory`.
  std::string cache_directory = "caches";
  std::string drive_directory = "drives";

  // Resolves `name` against `directory`, unless it is absolute.
  std::string get_path(std::string_view name) const;
  std::string get_config_path(Node node) const { return get_node_path(node, ".toml"); }
  std::string get_log_path(Node node) const { return get_node_path(node, ".log"); }
  std::string get_pid_path(Node node) const { return get_node_path(node, ".pid"); }
  std::string get_node_path(Node node, std::string_view suffix) const;

  // These return arguments for get_path.
  std::string get_cache_directory(Slot slot) const;
  std::string get_cache_file(Slot slot) const { return get_cache_directory(slot) + "/cache"; }
  static std::string get_firmware_directory(Slot slot);
  // The enclosure's firmware directory, or the state directory of a controller's dyad-portals.
  static std::string get_service_directory(Node node);
  std::vector<std::string> list_trusted_key_paths() const;

  // Returns all that the array creates except its logs, with lab.toml last.
  std::vector<std::string> list_state_paths() const;
  // Removes a stopped controller's cache, which may be in shared memory.
  void remove_cache(Slot slot) const;
  void remove_caches() const;

  Endpoint get_listen_endpoint(Slot slot, Service service) const;
  Endpoint get_enclosure_endpoint() const {
    return get_listen_endpoint(Slot::a, Service::enclosure);
  }
  // Returns the address that clients use: the link proxy's, if the array has one.
  Endpoint get_advertised_endpoint(Slot slot, Service service) const;
};

bool has_manifest(const std::string& directory);
StatusOr<ArrayLayout> load_manifest(const std::string& directory);
Status save_manifest(const ArrayLayout& layout);

}  // namespace dyad::lab
