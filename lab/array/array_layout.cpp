#include "lab/array/array_layout.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "common/base/file_tree.h"
#include "common/config/profile.h"
#include "common/io/cache_storage.h"
#include "lab/array/lab_network.h"
#include "lab/link_proxy/proxy_config.h"

namespace dyad::lab {
namespace {

constexpr uint64_t manifest_version = 1;

StatusOr<CpuList> parse_cpu_list(std::string_view text) {
  CpuList cpus;
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), ',');
  for (const std::string& field : fields) {
    uint32_t cpu = 0;
    if (!absl::SimpleAtoi(field, &cpu) || cpu >= CPU_SETSIZE ||
        (!cpus.empty() && cpu <= cpus.back())) {
      return make_input_error("invalid CPU list '{}': expected ascending numbers below {}", text,
                              CPU_SETSIZE);
    }
    cpus.push_back(cpu);
  }
  return cpus;
}

}  // namespace

std::string ArrayLayout::get_path(std::string_view name) const {
  return name.starts_with('/') ? std::string(name) : fmt::format("{}/{}", directory, name);
}

std::string ArrayLayout::get_node_path(Node node, std::string_view suffix) const {
  return get_path(to_string(node)).append(suffix);
}

std::string ArrayLayout::get_cache_directory(Slot slot) const {
  return fmt::format("{}/{}", cache_directory, to_string(slot));
}

std::string ArrayLayout::get_firmware_directory(Slot slot) {
  return fmt::format("{}.firmware", to_string(slot));
}

std::string ArrayLayout::get_service_directory(Node node) {
  return fmt::format("{}.{}", to_string(node), node == Node::enclosure ? "firmware" : "portals");
}

std::vector<std::string> ArrayLayout::list_trusted_key_paths() const {
  std::vector<std::string> paths = list_directory(get_path(key_directory_name));
  for (std::string& path : paths) {
    path = fmt::format("{}/{}", key_directory_name, path);
  }
  return paths;
}

std::vector<std::string> ArrayLayout::list_state_paths() const {
  std::vector<std::string> paths{get_path(profile_file_name), get_path(cache_directory),
                                 get_path(drive_directory),
                                 link_proxy::get_request_path(get_config_path(Node::proxy))};
  for (const Slot slot : all_slots) {
    paths.push_back(get_path(get_firmware_directory(slot)));
    std::ranges::copy(CacheStorage(get_path(get_cache_file(slot))).list_data_files(),
                      std::back_inserter(paths));
  }
  for (const Node node : all_nodes) {
    paths.insert(paths.end(), {get_config_path(node), get_pid_path(node),
                               get_path(get_service_directory(node))});
  }
  for (const std::string_view name :
       {secret_file_name, token_file_name, certificate_file_name, factory_image_file_name,
        key_directory_name, write_audit_file_name, manifest_file_name}) {
    paths.push_back(get_path(name));
  }
  return paths;
}

void ArrayLayout::remove_cache(Slot slot) const {
  CacheStorage(get_path(get_cache_file(slot))).remove_data_files();
}

void ArrayLayout::remove_caches() const {
  remove_cache(Slot::a);
  remove_cache(Slot::b);
}

Endpoint ArrayLayout::get_listen_endpoint(Slot slot, Service service) const {
  return options.has_network_namespaces
             ? get_namespace_endpoint(slot, service, options.has_ipv6_portals)
             : ports.get_direct_endpoint(slot, service);
}

Endpoint ArrayLayout::get_advertised_endpoint(Slot slot, Service service) const {
  return options.uses_link_proxy() && service != Service::management
             ? ports.get_proxied_endpoint(slot, service)
             : get_listen_endpoint(slot, service);
}

bool has_manifest(const std::string& directory) {
  return path_exists(fmt::format("{}/{}", directory, manifest_file_name));
}

StatusOr<ArrayLayout> load_manifest(const std::string& directory) {
  ArrayLayout layout;
  ASSIGN_OR_RETURN(layout.directory, get_canonical_path(directory));
  if (!has_manifest(layout.directory)) {
    return make_error(StatusCode::kNotFound, "{} is not the directory of a lab array: it has no {}",
                      directory, manifest_file_name);
  }
  ASSIGN_OR_RETURN(const TomlTable file, TomlTable::load(layout.get_path(manifest_file_name)));
  file.get_integer("format_version", 1, manifest_version);
  layout.ports.first_port = static_cast<uint16_t>(
      file.get_integer("first_port", 1, UINT16_MAX + 1 - PortBlock::port_count));
  layout.cache_directory = file.get_string("cache_directory");
  layout.drive_directory = file.get_string("drive_directory");
  layout.cpus = file.get_parsed("cpus", parse_cpu_list, layout.cpus);
  layout.options = read_array_options(file.get_table("array"), {});
  RETURN_IF_ERROR(file.validate());
  return layout;
}

Status save_manifest(const ArrayLayout& layout) {
  const std::string text = fmt::format(
      "# Written by 'dyad lab up'. Do not edit it.\n"
      "format_version = {}\nfirst_port = {}\ncache_directory = {}\ndrive_directory = {}\n"
      "cpus = \"{}\"\n\n[array]\n{}\n",
      manifest_version, layout.ports.first_port, format_toml_string(layout.cache_directory),
      format_toml_string(layout.drive_directory), absl::StrJoin(layout.cpus, ","),
      absl::StrJoin(format_array_options(layout.options), "\n"));
  return write_file_atomically(layout.get_path(manifest_file_name), text, 0644);
}

}  // namespace dyad::lab
