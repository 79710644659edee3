// The commands for a configuration file.
#pragma once

#include "admin/cli/command.h"

namespace dyad::cli {

// Adds `export` and `apply`.
void add_declaration_commands(const Command& program);
void set_fleet_apply_action(const Command& command, const std::string& inventory_path);

}  // namespace dyad::cli
