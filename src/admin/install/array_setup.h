// What the administrator's workstation does to an array's machines. Each function runs `dyad node`
// commands through the nodes' remote shells. For a node that has none, it prints instructions.
// Secrets travel on standard input, never in arguments.
#pragma once

#include "admin/install/array_file.h"

namespace dyad::install {

// Writes the credentials and the connection profile beside the array file, and installs the nodes.
// Until finish_initialization, it may be repeated.
Status start_initialization(const ArrayFile& file);
// Call it once the array serves.
void finish_initialization(const ArrayFile& file);

// Installs a controller of an existing array.
Status start_enrollment(const ArrayFile& file, Slot slot);
void finish_enrollment(const ArrayFile& file, Slot slot);
// Returns whether the secret in the array file's `directory` is still the one that it was at the
// last start_enrollment of `slot`.
bool is_rotation_pending(const std::string& directory, Slot slot);
void clear_pending_rotation(const ArrayFile& file, Slot slot);

// Fails unless each node has a remote shell that leads to its machine. The next two
// functions require that.
Status check_remote_shells(const ArrayFile& file);
// Installs a Debian package, and sets the node's services up to boot images. It restarts nothing.
Status install_package(const ArrayFile& file, const NodeSpec& node,
                       const std::string& package_path);
Status restart_service(const NodeSpec& node, const std::string& unit_name);

// Stages a new array secret on all nodes, and then commits it on each. It continues a rotation that
// was interrupted. The controllers in `skipped_slots` lose access. Every other node needs a remote
// shell.
Status rotate_secret(const ArrayFile& file, const std::vector<Slot>& skipped_slots);

}  // namespace dyad::install
