#pragma once

#include "admin/cli/command.h"

namespace dyad::cli {

void add_check_command(const Command& program);

}  // namespace dyad::cli
