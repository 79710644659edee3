#pragma once

#include <string>
#include <vector>

#include "common/config/node_config.h"
#include "common/config/toml_table.h"
#include "common/format/store_geometry.h"
#include "common/format/versions.h"
#include "common/io/event_loop.h"

namespace dyad::lab {

// The options of `dyad lab up`, and the keys of the [array] table in a scenario or in lab.toml.
struct ArrayOptions {
  uint32_t volume_count = 96;
  uint64_t volume_bytes = 16 * gib;
  uint32_t block_bytes = 4096;
  uint64_t cache_bytes = 8 * gib;
  // Parents of the array's own directories. The default is the lab directory.
  std::string cache_directory;
  std::string drive_directory;
  uint64_t drive_bytes = EnclosureConfig().drive_size;
  // They replace the drive files. The store then uses `drive_bytes` of each drive.
  std::vector<std::string> drive_devices;
  uint64_t map_cache_bytes = ControllerConfig().map_cache_size;
  uint64_t drive_write_rate = 1'000'000'000;  // Bytes per second. 0 is unlimited.
  uint32_t core_count = 1;                    // For each controller and for the enclosure.
  std::vector<std::string> host_nqns;
  std::vector<std::string> host_iqns;
  // Lines of TOML that replace or add to those of both controllers' configuration files.
  std::vector<std::string> controller_settings;
  std::string firmware_path;
  // A new array has the highest level that its firmware offers, up to this one.
  uint32_t max_format_level = format_levels.max;
  uint32_t parity_count = max_parity_count;
  // The directory of dyad-enclosure and dyad-supervisor. The default is this program's.
  std::string program_directory;
  bool has_link_faults = false;
  bool has_network_namespaces = false;
  bool has_ipv6_portals = false;  // Only with network namespaces.
  bool lacks_battery = false;
  IoBackend io_backend = IoBackend::automatic;
  // In a lab with enough CPUs, gives each reactor one of its own, on which it polls while it is
  // busy (journal/measurements/dedicated-cpus.md).
  bool has_dedicated_cpus = true;

  bool uses_link_proxy() const { return has_link_faults && !has_network_namespaces; }
};

// Sets the firmware path, and a core count for `array_count` arrays on this process's CPUs.
ArrayOptions make_default_options(uint32_t array_count = 1);

// An image is named by its path, or as "current", "previous" or "next" for those of the build.
StatusOr<std::string> resolve_firmware_path(const std::string& name);
// Does the same for the key "firmware", whose path is relative to the table's file.
std::string read_firmware_path(const TomlTable& table, const std::string& default_path);

// An absent key keeps its value in `defaults`. The caller validates `table`.
ArrayOptions read_array_options(const TomlTable& table, const ArrayOptions& defaults);

// Returns one line of TOML per option, always in the same order. An unset path is a comment.
std::vector<std::string> format_array_options(const ArrayOptions& options);

}  // namespace dyad::lab
