#include "admin/cli/administration_commands.h"
#include "admin/cli/array_commands.h"
#include "admin/cli/command.h"
#include "admin/cli/declaration_commands.h"
#include "admin/cli/fleet_command.h"
#include "admin/cli/monitoring_commands.h"
#include "admin/cli/snapshot_commands.h"
#include "lab/cli/check_command.h"
#include "lab/cli/lab_command.h"

namespace dyad::cli {
namespace {

void add_commands(const Command& program) {
  // Commands that operate an array.
  add_status_command(program);
  add_iostat_command(program);
  add_events_command(program);
  add_support_bundle_command(program);
  add_volume_commands(program);
  add_snapshot_commands(program);
  add_schedule_commands(program);
  add_host_commands(program);
  add_host_group_commands(program);
  add_declaration_commands(program);
  add_drive_commands(program);
  add_pool_commands(program);
  add_controller_commands(program);
  add_upgrade_commands(program);
  add_fleet_commands(program);
  add_access_commands(program);
  add_shutdown_command(program);

  // Commands that work on an array's machines.
  add_install_commands(program);
  add_node_commands(program);

  // Commands that test one.
  add_check_command(program);
  add_lab_commands(program);
}

}  // namespace
}  // namespace dyad::cli

int main(int argc, char** argv) {
  return dyad::cli::run_command_line(argc, argv, dyad::cli::add_commands);
}
