#pragma once

#include "admin/cli/command.h"

namespace dyad::cli {

void add_fleet_commands(const Command& program);

}  // namespace dyad::cli
