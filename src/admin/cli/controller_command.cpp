#include "admin/cli/array_commands.h"
#include "admin/cli/array_session.h"
#include "common/base/units.h"
#include "common/config/node_config.h"

namespace dyad::cli {
namespace {

std::string get_controller_path(Slot slot) {
  return fmt::format("/v1/controllers/{}", to_string(slot));
}

// After the partner's restart, a Linux host reconnects to it within 10 s. The result is ignored,
// because the drain request reports any cause that remains.
void wait_for_partner_paths(ArraySession& session, Slot slot, Duration timeout) {
  constexpr Duration reconnect_timeout = 12s;
  const auto has_no_dependent_hosts = [](const Json& controller) {
    return controller.value("dependent_hosts", Json()).empty();
  };
  const std::string path = get_controller_path(slot);
  const StatusOr<Json> controller = session.client.get_document(path);
  if (controller.ok() && !has_no_dependent_hosts(*controller)) {
    session.print_progress(fmt::format("Waiting for paths to controller {} from: {}\n",
                                       to_string(get_partner(slot)),
                                       format_member(*controller, "dependent_hosts")));
    session.client.wait_until(path, has_no_dependent_hosts, std::min(timeout, reconnect_timeout))
        .IgnoreError();
  }
}

Status run_drain(ArraySession& session, Slot slot, Duration timeout, bool force) {
  if (!force) {
    wait_for_partner_paths(session, slot, timeout);
  }
  const std::string path = get_controller_path(slot);
  RETURN_IF_ERROR(session.send_forcible_change("POST", path + "/drain", force).status());
  const auto is_drained = [](const Json& controller) -> StatusOr<bool> {
    if (controller.at("drained") == false) {
      return make_error(StatusCode::kAborted, "a rejoin command cancelled the drain");
    }
    return controller.at("safe_to_remove") == true;
  };
  const StatusOr<Json> controller =
      explain_timeout(session.client.wait_until(path, is_drained, timeout),
                      "the drain continues, so do not remove the controller yet");
  return session.print_result(controller, [&](const Json&) {
    return fmt::format("Controller {} is drained and safe to remove.\n", to_string(slot));
  });
}

Status run_rejoin(ArraySession& session, Slot slot, Duration timeout) {
  ASSIGN_OR_RETURN(const Json controller,
                   session.post_change(get_controller_path(slot) + "/rejoin"));
  if (controller.at("online") == false) {
    return session.print_result(controller, [&](const Json&) {
      return fmt::format("Controller {} is offline. It rejoins when it starts.\n", to_string(slot));
    });
  }
  const auto is_rejoined = [](const Json& status) {
    return status.at("state") == "redundant" && status.at("balanced") == true;
  };
  ASSIGN_OR_RETURN(const Json status,
                   explain_timeout(session.client.wait_until("/v1/status", is_rejoined, timeout),
                                   "the rejoin continues"));
  return session.print_result(status.at("controllers").at(to_index(slot)), [&](const Json&) {
    return fmt::format("Controller {} has rejoined. The array is redundant.\n", to_string(slot));
  });
}

void set_controller_action(const Command& command,
                           const std::function<Status(ArraySession&, Slot, Duration)>& action) {
  const std::string& slot_name = command.add_argument("CONTROLLER", "a or b");
  const std::string& timeout_text = command.add_option("--timeout", "How long to wait", "10m");
  set_array_action(command, [&, action](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const Slot slot, parse_slot(slot_name));
    ASSIGN_OR_RETURN(const Duration timeout, parse_duration(timeout_text));
    return action(session, slot, timeout);
  });
}

void add_drain_command(const Command& parent) {
  const Command command =
      parent.add_subcommand("drain", "Hand over its volumes, and wait until it is safe to remove");
  const bool& force = command.add_flag("--force", "Even if it has a host's last path");
  set_controller_action(command, [&](ArraySession& session, Slot slot, Duration timeout) {
    return run_drain(session, slot, timeout, force);
  });
}

void add_resync_priority_command(const Command& parent) {
  const Command command = parent.add_subcommand(
      "resync-priority", "Set how much of the mirror link a resync takes from host writes");
  const std::string& priority = command.add_argument("PRIORITY", "low, normal or high");
  set_array_action(command, [&](ArraySession& session) {
    return session.print_result(
        session.post_change("/v1/resync-priority", {{"priority", priority}}),
        [&](const Json&) { return fmt::format("The resync priority is {}.\n", priority); });
  });
}

void add_iscsi_portals_command(const Command& parent) {
  const Command command = parent.add_subcommand("set-iscsi-portals", "Replace its iSCSI portals");
  const std::string& slot_name = command.add_argument("CONTROLLER", "a or b");
  const auto& listen = command.add_list("ADDRESS", "Each portal, such as 192.0.2.10:3260");
  const auto& advertised =
      command.add_list("--advertise", "Each portal's address for hosts, if it differs; repeatable");
  const bool& has_none = command.add_flag("--none", "Remove all its iSCSI portals");
  const bool& force =
      command.add_flag("--force", "Even if a removed portal has a host's last path");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const Slot slot, parse_slot(slot_name));
    if (listen.empty() != has_none) {
      return make_input_error("expected either addresses or --none");
    }
    const Json body{{"listen", listen}, {"advertised", advertised.empty() ? listen : advertised}};
    return session.print_result(
        session.send_forcible_change("POST", get_controller_path(slot) + "/iscsi-portals", force,
                                     body),
        [&](const Json& controller) {
          return fmt::format("iSCSI portals of controller {}: {}\n", to_string(slot),
                             format_member(controller, "iscsi_portals"));
        });
  });
}

}  // namespace

void add_controller_commands(const Command& program) {
  const Command parent =
      program.add_subcommand("controller", "Drain, rejoin or configure a controller");
  add_drain_command(parent);
  set_controller_action(
      parent.add_subcommand("rejoin", "End its drain, and wait until the array is redundant"),
      run_rejoin);
  add_iscsi_portals_command(parent);
  add_resync_priority_command(parent);
}

}  // namespace dyad::cli
