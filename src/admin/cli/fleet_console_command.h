#pragma once

#include "admin/cli/command.h"

namespace dyad::cli {

// `inventory_path` is the value of an option of `command`.
void set_fleet_console_action(const Command& command, const std::string& inventory_path);

}  // namespace dyad::cli
