// The commands that install an array, control access to it, and stop or recover it.
#pragma once

#include "admin/cli/command.h"

namespace dyad::cli {

// init, enroll and secret.
void add_install_commands(const Command& program);
void add_node_commands(const Command& program);
// token, certificate and audit.
void add_access_commands(const Command& program);
void add_audit_command(const Command& program);
void add_shutdown_command(const Command& program);
void add_recover_command(const Command& volume_command);
void add_connect_command(const Command& host_command);

}  // namespace dyad::cli
