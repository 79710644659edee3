#pragma once

#include "admin/cli/command.h"

namespace dyad::cli {

// Adds `lab`, with up, down, fault, drive-rate, run and benchmark.
void add_lab_commands(const Command& program);

}  // namespace dyad::cli
