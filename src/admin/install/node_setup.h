#pragma once

#include "admin/install/node_bundle.h"

namespace dyad::install {

// The paths that the package's systemd units use.
constexpr const char* controller_config_path = "/etc/dyad/controller.toml";
constexpr const char* enclosure_config_path = "/etc/dyad/enclosure.toml";
// The package makes /etc/dyad set-group-ID, so the service user can read this file.
constexpr const char* installed_secret_path = "/etc/dyad/secret";
constexpr const char* installed_firmware_directory = "/var/lib/dyad/firmware";
constexpr const char* installed_enclosure_firmware_directory = "/var/lib/dyad/enclosure-firmware";

// Configures this machine as the bundle's node, and enables and starts its service. The enclosure's
// bundle also stores the array on the drives. It needs root, and may be repeated. It refuses a
// machine or a directory that belongs to another array or node, and never deletes a file.
Status install_node(const NodeBundle& bundle, const std::string& factory_image_path);

// Sets an installed node's enclosure or dyad-portals up to boot images from its next start on, as
// install_node does. It needs root, restarts nothing, and may be repeated. An enclosure that has no
// trusted keys yet gets those in `key_paths`.
Status upgrade_node(const std::vector<std::string>& key_paths);

}  // namespace dyad::install
