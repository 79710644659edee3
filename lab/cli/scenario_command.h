#pragma once

#include "admin/cli/command.h"

namespace dyad::cli {

// Adds `run` and `benchmark` to the command `lab`.
void add_scenario_commands(const Command& parent);

}  // namespace dyad::cli
