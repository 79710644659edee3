// The commands that observe one array, beside `dyad status`.
#pragma once

#include "admin/cli/command.h"

namespace dyad::cli {

void add_iostat_command(const Command& program);
void add_events_command(const Command& program);
void add_support_bundle_command(const Command& program);
void add_paths_command(const Command& host_command);

}  // namespace dyad::cli
