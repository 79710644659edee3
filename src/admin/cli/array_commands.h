// The commands that operate one array through its management API.
#pragma once

#include "admin/cli/command.h"

namespace dyad::cli {

void add_status_command(const Command& program);
void add_volume_commands(const Command& program);
void add_host_commands(const Command& program);
void add_drive_commands(const Command& program);
void add_controller_commands(const Command& program);
void add_upgrade_commands(const Command& program);

}  // namespace dyad::cli
