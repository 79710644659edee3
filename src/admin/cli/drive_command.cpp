#include "admin/cli/array_commands.h"
#include "admin/cli/array_session.h"
#include "common/base/text_table.h"

namespace dyad::cli {
namespace {

std::string format_drives(const Json& list) {
  TextTable table{{"DRIVE", "HEALTH", "LATENCY", "USED", "SIZE", "ERRORS", "PATH", "LAST_ERROR"}};
  for (const Json& drive : list.at("drives")) {
    table.push_back({format_member(drive, "index"), format_member(drive, "health"),
                     fmt::format("{:.2f} ms", drive.at("latency_ms").get<double>()),
                     format_size_member(drive, "used_bytes"),
                     format_size_member(drive, "size_bytes"), format_member(drive, "error_count"),
                     format_member(drive, "path"), format_member(drive, "last_error")});
  }
  return format_table(table);
}

Status list_drives(ArraySession& session) {
  return session.print_result(session.client.get_document("/v1/drives"), format_drives);
}

}  // namespace

void add_drive_commands(const Command& program) {
  const Command parent = program.add_subcommand("drive", "Inspect the enclosure's drives");
  set_array_action(parent.add_subcommand("list", "List each drive's health, latency and space"),
                   list_drives);
}

}  // namespace dyad::cli
