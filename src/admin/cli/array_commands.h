// The commands that operate one array through its management API.
#pragma once

#include "admin/cli/array_session.h"
#include "admin/cli/command.h"
#include "common/base/time.h"

namespace dyad::cli {

void add_status_command(const Command& program);
void add_volume_commands(const Command& program);
void add_host_commands(const Command& program);
void add_host_group_commands(const Command& program);
void add_drive_commands(const Command& program);
void add_pool_commands(const Command& program);
void add_controller_commands(const Command& program);
void add_upgrade_commands(const Command& program);

// `pool` is that member of the status.
std::string summarize_pool(const Json& pool);
// Of a resync or a rebuild. It is empty for null.
std::string summarize_copy(const Json& progress);
std::string summarize_conversion(const Json& conversion);
// For `--wait`. A scrub or a rebuild reads whole drives.
constexpr Duration pool_wait_timeout = 7 * 24h;

}  // namespace dyad::cli
