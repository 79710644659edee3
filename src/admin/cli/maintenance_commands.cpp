#include "admin/cli/administration_commands.h"
#include "admin/cli/array_session.h"
#include "common/base/polling.h"
#include "common/base/units.h"
#include "common/config/names.h"

namespace dyad::cli {
namespace {

constexpr Duration effect_timeout = 60s;

Status shut_down_array(ArraySession& session, bool force, Duration timeout) {
  ASSIGN_OR_RETURN(const Json started,
                   session.post_change("/v1/shutdown/start", {{"force", force}}));
  session.print_progress(fmt::format("Host I/O has stopped. Destaging {}.\n",
                                     format_size_member(started, "dirty_bytes")));
  const auto is_destaged = [](const Json& shutdown) -> StatusOr<bool> {
    if (shutdown.at("phase") == "none") {
      return make_error(StatusCode::kAborted,
                        "a command or a controller's restart cancelled the shutdown");
    }
    return shutdown.at("phase") == "destaged";
  };
  ASSIGN_OR_RETURN(const Json destaged,
                   explain_timeout(session.client.wait_until("/v1/shutdown", is_destaged, timeout),
                                   "host I/O waits until you repeat the command or use --cancel"));
  const Status status = session.post_change("/v1/shutdown/confirm").status();
  // The controller may exit before its reply arrives.
  RETURN_IF_ERROR(absl::IsUnknown(status) ? Status() : status);
  const auto has_exited = [&]() -> StatusOr<bool> {
    const StatusOr<Json> shutdown = session.client.get_document("/v1/shutdown");
    RETURN_IF_ERROR(shutdown.ok() ? is_destaged(*shutdown).status() : Status());
    return absl::IsUnavailable(shutdown.status()) && !session.client.is_any_controller_answering();
  };
  RETURN_IF_ERROR(wait_until("the last controller to exit", effect_timeout, has_exited, 100ms));
  return session.print_result(destaged, [](const Json&) {
    return "The drives hold all data, and the controllers have stopped. The machines can be "
           "powered off.\n";
  });
}

}  // namespace

void add_shutdown_command(const Command& program) {
  const Command command = program.add_subcommand(
      "shutdown", "Stop host I/O, destage everything, and stop both controllers");
  const bool& force = command.add_flag("--force", "Shut down although hosts are connected");
  const bool& should_cancel =
      command.add_flag("--cancel", "Resume I/O after an unfinished shutdown");
  const std::string& timeout_text = command.add_option("--timeout", "How long to wait", "10m");
  set_array_action(command, [&](ArraySession& session) -> Status {
    if (should_cancel) {
      return session.print_result(session.post_change("/v1/shutdown/cancel"), [](const Json&) {
        return "Host I/O continues. If controller b has already stopped, start it.\n";
      });
    }
    ASSIGN_OR_RETURN(const Duration timeout, parse_duration(timeout_text));
    return shut_down_array(session, force, timeout);
  });
}

void add_recover_command(const Command& volume_command) {
  const Command command = volume_command.add_subcommand(
      "recover", "Bring back a volume whose only eligible cache file is destroyed");
  const std::string& name = command.add_argument("NAME", "The volume");
  const bool& accepts_loss =
      command.add_flag("--accept-data-loss", "Without it, the command only says what may be lost");
  set_array_action(command, [&](ArraySession& session) -> Status {
    RETURN_IF_ERROR(validate_name("volume", name));
    const std::string path = "/v1/volumes/" + name;
    ASSIGN_OR_RETURN(const Json recovery,
                     session.post_change(path + "/recover", {{"accept_data_loss", accepts_loss}}));
    session.print_progress(format_member(recovery, "possible_loss") + "\n");
    const auto is_served = [](const Json& volume) { return volume.at("served") == true; };
    RETURN_IF_ERROR(explain_timeout(session.client.wait_until(path, is_served, effect_timeout),
                                    "the volume is still offline")
                        .status());
    return session.print_result(recovery, [&](const Json&) {
      return fmt::format("Volume {} is online. Check its contents, or restore a backup.\n", name);
    });
  });
}

}  // namespace dyad::cli
