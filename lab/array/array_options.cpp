#include "lab/array/array_options.h"

#include <algorithm>

#include "common/base/cpu_affinity.h"
#include "common/base/file_tree.h"
#include "common/base/limits.h"
#include "common/config/node_config.h"
#include "common/config/parity.h"

namespace dyad::lab {
namespace {

std::string format_path_line(std::string_view key, const std::string& path) {
  return path.empty() ? fmt::format("# no {}", key)
                      : fmt::format("{} = {}", key, format_toml_string(path));
}

bool is_build_image(std::string_view name) {
  return name == "current" || name == "previous" || name == "next";
}

}  // namespace

ArrayOptions make_default_options(uint32_t array_count) {
  // Each controller and the enclosure get a fifth of the CPUs, which leaves two fifths for hosts.
  const uint32_t core_count = count_allowed_cpus() / (5 * array_count);
  return {.core_count = std::clamp(core_count, 1U, 8U),
          .firmware_path = get_firmware_path("current.img"),
          .has_dedicated_cpus = array_count == 1};
}

StatusOr<std::string> resolve_firmware_path(const std::string& name) {
  return is_build_image(name) ? get_firmware_path(name + ".img") : get_canonical_path(name);
}

std::string read_firmware_path(const TomlTable& table, const std::string& default_path) {
  const std::string name = table.get_string("firmware", "");
  return is_build_image(name) ? *resolve_firmware_path(name)
                              : table.get_path("firmware", default_path);
}

ArrayOptions read_array_options(const TomlTable& table, const ArrayOptions& defaults) {
  const auto get_count = [&](std::string_view key, uint32_t max, uint32_t default_value) {
    return static_cast<uint32_t>(table.get_integer(key, 1, max, default_value));
  };
  return {
      .volume_count = get_count("volumes", max_volume_count, defaults.volume_count),
      .volume_bytes = table.get_size("volume_size", defaults.volume_bytes),
      .block_bytes = get_count("block_size", page_bytes, defaults.block_bytes),
      .cache_bytes = table.get_size("cache_size", defaults.cache_bytes),
      .cache_directory = table.get_path("cache_dir", defaults.cache_directory),
      .drive_directory = table.get_path("drive_dir", defaults.drive_directory),
      .drive_bytes = table.get_size("drive_size", defaults.drive_bytes),
      .drive_devices = table.contains("drive_device") ? table.get_strings("drive_device")
                                                      : defaults.drive_devices,
      .map_cache_bytes = table.get_size("map_cache_size", defaults.map_cache_bytes),
      .drive_write_rate = table.get_size("drive_write_rate", defaults.drive_write_rate),
      .core_count = get_count("cores", max_core_count, defaults.core_count),
      .host_nqns = table.contains("host_nqn") ? table.get_strings("host_nqn") : defaults.host_nqns,
      .host_iqns = table.contains("host_iqn") ? table.get_strings("host_iqn") : defaults.host_iqns,
      .controller_settings =
          table.contains("setting") ? table.get_strings("setting") : defaults.controller_settings,
      .firmware_path = read_firmware_path(table, defaults.firmware_path),
      .max_format_level = get_count("format_level", format_levels.max, defaults.max_format_level),
      .parity_count = read_parity_count(table, defaults.parity_count),
      .program_directory = table.get_path("program_dir", defaults.program_directory),
      .has_link_faults = table.get_bool("link_faults", defaults.has_link_faults),
      .has_network_namespaces =
          table.get_bool("network_namespaces", defaults.has_network_namespaces),
      .has_ipv6_portals = table.get_bool("ipv6", defaults.has_ipv6_portals),
      .lacks_battery = table.get_bool("no_battery", defaults.lacks_battery),
      .io_backend = table.get_parsed("io_backend", parse_io_backend, defaults.io_backend),
      .has_dedicated_cpus = table.get_bool("dedicated_cpus", defaults.has_dedicated_cpus)};
}

std::vector<std::string> format_array_options(const ArrayOptions& options) {
  return {fmt::format("volumes = {}", options.volume_count),
          fmt::format("volume_size = {}", options.volume_bytes),
          fmt::format("block_size = {}", options.block_bytes),
          fmt::format("cache_size = {}", options.cache_bytes),
          format_path_line("cache_dir", options.cache_directory),
          format_path_line("drive_dir", options.drive_directory),
          fmt::format("drive_size = {}", options.drive_bytes),
          "drive_device = " + format_toml_strings(options.drive_devices),
          fmt::format("map_cache_size = {}", options.map_cache_bytes),
          fmt::format("drive_write_rate = {}", options.drive_write_rate),
          fmt::format("cores = {}", options.core_count),
          "host_nqn = " + format_toml_strings(options.host_nqns),
          "host_iqn = " + format_toml_strings(options.host_iqns),
          "setting = " + format_toml_strings(options.controller_settings),
          format_path_line("firmware", options.firmware_path),
          fmt::format("format_level = {}", options.max_format_level),
          fmt::format("parity = {}", options.parity_count),
          format_path_line("program_dir", options.program_directory),
          fmt::format("link_faults = {}", options.has_link_faults),
          fmt::format("network_namespaces = {}", options.has_network_namespaces),
          fmt::format("ipv6 = {}", options.has_ipv6_portals),
          fmt::format("no_battery = {}", options.lacks_battery),
          "io_backend = " + format_toml_string(to_string(options.io_backend)),
          fmt::format("dedicated_cpus = {}", options.has_dedicated_cpus)};
}

}  // namespace dyad::lab
