#pragma once

#include <string>
#include <vector>

#include "common/io/endpoint.h"

namespace dyad::install {

// Everything that a blank machine needs to become one node of an array. It is stored as TOML.
struct NodeBundle {
  std::string node_name;
  std::string secret;
  Endpoint enclosure_address;
  std::string data_directory;
  uint32_t core_count = 1;
  std::string initial_config;  // A serialized wire::ArrayConfig. Empty for a replacement.

  // For the enclosure.
  uint64_t drive_bytes = 0;
  std::vector<std::string> drive_devices;

  // For a controller.
  bool cache_battery_backed = false;
  std::vector<std::string> trusted_key_pems;
};

std::string format_node_bundle(const NodeBundle& bundle);
StatusOr<NodeBundle> load_node_bundle(const std::string& path);

}  // namespace dyad::install
