#include "admin/cli/snapshot_commands.h"
#include "common/base/text_table.h"
#include "common/base/units.h"
#include "common/config/names.h"

namespace dyad::cli {
namespace {

std::string format_schedules(const Json& schedules) {
  TextTable table{{"NAME", "EVERY", "RETAIN", "LOCKED", "LAST", "NEXT", "VOLUMES"}};
  std::string failures;
  for (const Json& schedule : schedules) {
    table.push_back({format_member(schedule, "name"),
                     format_duration(schedule.at("interval_seconds").get<int64_t>() * 1s),
                     format_duration(schedule.at("retention_seconds").get<int64_t>() * 1s),
                     schedule.at("locked") == true ? "yes" : "no",
                     format_member(schedule, "last_snapshot"), format_member(schedule, "next_time"),
                     format_member(schedule, "volumes")});
    if (!schedule.at("failure").is_null()) {
      failures += fmt::format("Schedule {} skipped its last period: {}\n",
                              format_member(schedule, "name"), format_member(schedule, "failure"));
    }
  }
  return format_table(table) + failures;
}

std::string format_schedule(const Json& schedule) {
  return schedule.contains("deleted") ? format_later_deletion(schedule)
                                      : format_schedules(Json::array({schedule}));
}

void add_schedule_create_command(const Command& parent) {
  const Command command =
      parent.add_subcommand("create", "Take a snapshot of volumes now, and then regularly");
  const std::string& name = command.add_argument("NAME", "Its snapshots are NAME.1, NAME.2, ...");
  const auto& volume_names = command.add_list("VOLUME", "Its volumes", /*required=*/true);
  const std::string& interval = command.add_argument("--every", "The interval, such as 1h");
  const std::string& retention =
      command.add_argument("--retain", "How long each snapshot is kept, such as 24h");
  const bool& is_locked =
      command.add_flag("--locked", "Nobody can delete a snapshot or its volumes before it expires");
  set_array_action(command, [&](ArraySession& session) -> Status {
    RETURN_IF_ERROR(validate_name("schedule", name));
    Json body{{"name", name}, {"volumes", volume_names}, {"locked", is_locked}};
    ASSIGN_OR_RETURN(body["interval_seconds"], parse_seconds("--every", interval));
    ASSIGN_OR_RETURN(body["retention_seconds"], parse_seconds("--retain", retention));
    return session.print_result(session.post_change("/v1/schedules", body), format_schedule);
  });
}

Status list_schedules(ArraySession& session) {
  return session.print_result(session.client.get_document("/v1/schedules"), [](const Json& list) {
    return format_schedules(list.at("schedules"));
  });
}

void add_schedule_delete_command(const Command& parent) {
  const Command command =
      parent.add_subcommand("delete", "Delete a schedule. Its snapshots stay until they expire");
  const std::string& name = command.add_argument("NAME", "The schedule");
  set_array_action(command, [&](ArraySession& session) -> Status {
    RETURN_IF_ERROR(validate_name("schedule", name));
    return session.print_result(
        session.client.send_change("DELETE", "/v1/schedules/" + name),
        [&](const Json&) { return fmt::format("Deleted schedule {}.\n", name); });
  });
}

}  // namespace

void add_schedule_commands(const Command& program) {
  const Command parent = program.add_subcommand("schedule", "Take snapshots regularly");
  add_schedule_create_command(parent);
  set_array_action(parent.add_subcommand("list", "List the schedules"), list_schedules);
  add_schedule_delete_command(parent);
}

}  // namespace dyad::cli
