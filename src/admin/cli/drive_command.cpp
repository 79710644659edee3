#include <absl/strings/numbers.h>

#include "admin/cli/array_commands.h"
#include "admin/cli/array_session.h"
#include "common/base/text_table.h"

namespace dyad::cli {
namespace {

std::string format_drives(const Json& list) {
  TextTable table{
      {"DRIVE", "HEALTH", "USE", "LATENCY", "USED", "SIZE", "ERRORS", "PATH", "LAST_ERROR"}};
  for (const Json& drive : list.at("drives")) {
    // A drive that completes no probe has no latency.
    const bool has_latency = drive.at("health") != "unresponsive" && drive.at("health") != "failed";
    table.push_back(
        {format_member(drive, "index"), format_member(drive, "health"),
         drive.value("use", "in-use"),
         has_latency ? fmt::format("{:.2f} ms", drive.at("latency_ms").get<double>()) : "-",
         format_size_member(drive, "used_bytes"), format_size_member(drive, "size_bytes"),
         format_member(drive, "error_count"), format_member(drive, "path"),
         format_member(drive, "last_error")});
  }
  const std::string rebuild = summarize_copy(list.value("rebuild", Json()));
  return format_table(table) + (rebuild.empty() ? "" : fmt::format("rebuild: {}\n", rebuild));
}

Status list_drives(ArraySession& session) {
  return session.print_result(session.client.get_document("/v1/drives"), format_drives);
}

StatusOr<Json> wait_for_rebuild(ArraySession& session) {
  const auto is_rebuilt = [](const Json& pool) { return pool.at("rebuild").is_null(); };
  return explain_timeout(session.client.wait_until("/v1/pool", is_rebuilt, pool_wait_timeout),
                         "the rebuild continues");
}

void add_abandon_command(const Command& parent) {
  const Command command = parent.add_subcommand(
      "abandon", "Give up more faulty drives than the parity covers, and the data that needs them");
  const std::vector<std::string>& indexes = command.add_list("N", "The drives' indexes", true);
  const bool& accepts_loss =
      command.add_flag("--accept-data-loss", "Without it, the command changes nothing");
  const bool& waits = command.add_flag("--wait", "Wait until the rebuild has ended");
  set_array_action(command, [&](ArraySession& session) -> Status {
    StatusOr<Json> pool = session.post_change(
        "/v1/pool/abandon-drives", {{"drives", indexes}, {"accept_data_loss", accepts_loss}});
    pool = pool.ok() && waits ? wait_for_rebuild(session) : pool;
    return session.print_result(pool, [](const Json& result) {
      return fmt::format(
          "The drives are abandoned. Run 'dyad volume lost-blocks' for each volume.\npool: {}\n",
          summarize_pool(result));
    });
  });
}

void add_edit_command(const Command& parent, const std::string& verb,
                      const std::string& description, const std::string& outcome) {
  const Command command = parent.add_subcommand(verb, description);
  const std::string& index = command.add_argument("N", "The drive's index");
  const bool& waits = command.add_flag("--wait", "Wait until the rebuild has ended");
  set_array_action(command, [&, verb, outcome](ArraySession& session) -> Status {
    uint32_t drive_index = 0;
    if (!absl::SimpleAtoi(index, &drive_index)) {
      return make_input_error("N: expected the index of a drive, not '{}'", index);
    }
    StatusOr<Json> pool = session.post_change(fmt::format("/v1/drives/{}/{}", drive_index, verb));
    if (absl::IsInvalidArgument(pool.status())) {
      return make_error(StatusCode::kFailedPrecondition, "cannot {} drive {}: {}", verb,
                        drive_index, get_message(pool.status()));
    }
    pool = pool.ok() && waits ? wait_for_rebuild(session) : pool;
    return session.print_result(pool, [&](const Json& result) {
      return fmt::format("Drive {} is {}.{}\npool: {}\n", drive_index, outcome,
                         result.at("rebuild").is_null()
                             ? ""
                             : " A rebuild restores the protection: see 'dyad status'.",
                         summarize_pool(result));
    });
  });
}

}  // namespace

void add_drive_commands(const Command& program) {
  const Command parent = program.add_subcommand("drive", "Manage the enclosure's drives");
  set_array_action(parent.add_subcommand("list", "List each drive's health, latency and space"),
                   list_drives);
  add_edit_command(parent, "fail", "Stop using a drive, and rebuild its data", "out of use");
  add_abandon_command(parent);
  add_edit_command(parent, "replace", "Take the blank drive in a failed one's bay into use",
                   "in use");
}

}  // namespace dyad::cli
