#include <absl/strings/numbers.h>

#include <algorithm>

#include "admin/cli/administration_commands.h"
#include "admin/cli/array_commands.h"
#include "admin/cli/array_session.h"
#include "admin/cli/monitoring_commands.h"
#include "common/base/text_table.h"
#include "common/config/host_edits.h"
#include "common/config/names.h"
#include "common/config/node_config.h"

namespace dyad::cli {
namespace {

StatusOr<std::string> get_host_path(const std::string& name) {
  RETURN_IF_ERROR(validate_name("host", name));
  return "/v1/hosts/" + name;
}

std::string format_path_count(const Json& host, const char* slot_name) {
  const Json& paths = host.at("paths");
  const auto is_on_slot = [&](const Json& path) { return path.at("controller") == slot_name; };
  return std::to_string(std::count_if(paths.begin(), paths.end(), is_on_slot));
}

std::string format_mappings(const Json& host) {
  if (host.value("all_read_only", false)) {
    return "(all, read-only)";
  }
  const std::string text =
      host.at("all_volumes") == true ? "(all)" : format_member(host, "volumes");
  return host.value("read_only_volumes", Json::array()).empty()
             ? text
             : fmt::format("{} (read-only: {})", text, format_member(host, "read_only_volumes"));
}

std::string format_hosts(const Json& hosts) {
  TextTable table{{"NAME", "NQN", "IQN", "PATHS_A", "PATHS_B", "VOLUMES"}};
  for (const Json& host : hosts) {
    table.push_back({format_member(host, "name"), format_member(host, "nqn"),
                     format_member(host, "iqn"), format_path_count(host, "a"),
                     format_path_count(host, "b"), format_mappings(host)});
  }
  return format_table(table);
}

std::string format_host(const Json& host) {
  return host.contains("deleted") ? format_later_deletion(host) : format_hosts(Json::array({host}));
}

void add_add_command(const Command& parent) {
  const Command command = parent.add_subcommand("add", "Add a host, with no volumes mapped");
  const std::string& name = command.add_argument("NAME", "The new host's name");
  const std::string& nqn = command.add_option("--nqn", "Its NVMe name, from /etc/nvme/hostnqn");
  const std::string& iqn = command.add_option("--iqn", "Its iSCSI name");
  set_array_action(command, [&](ArraySession& session) {
    const Json body{{"name", name}, {"nqn", nqn}, {"iqn", iqn}};
    return session.print_result(session.post_change("/v1/hosts", body), format_host);
  });
}

Status list_hosts(ArraySession& session) {
  return session.print_result(
      session.client.get_document(session.json_output ? "/v1/hosts" : "/v1/hosts?brief=true"),
      [](const Json& list) { return format_hosts(list.at("hosts")); });
}

Status change_host(ArraySession& session, const std::string& name, const std::string& action,
                   const Json& body, bool force = false) {
  ASSIGN_OR_RETURN(const std::string path, get_host_path(name));
  return session.print_result(
      session.send_forcible_change("POST", path + "/" + action, force, body), format_host);
}

const bool& add_force_flag(const Command& command) {
  return command.add_flag("--force", "Even if the host is connected, so that its I/O fails");
}

void add_iqn_commands(const Command& parent) {
  const Command set = parent.add_subcommand("set-iqn", "Set or replace a host's iSCSI name");
  const std::string& name = set.add_argument("HOST", "The host");
  const std::string& iqn = set.add_argument("IQN", "From /etc/iscsi/initiatorname.iscsi");
  const bool& force = add_force_flag(set);
  set_array_action(set, [&](ArraySession& session) {
    return change_host(session, name, "iqn", {{"iqn", iqn}}, force);
  });

  const Command clear = parent.add_subcommand("clear-iqn", "End a host's access through iSCSI");
  const std::string& cleared_name = clear.add_argument("HOST", "The host, which must have an NQN");
  const bool& force_clear = add_force_flag(clear);
  set_array_action(clear, [&](ArraySession& session) {
    return change_host(session, cleared_name, "iqn", {{"iqn", ""}}, force_clear);
  });
}

void add_relogin_delay_command(const Command& parent) {
  const Command command = parent.add_subcommand(
      "set-relogin-delay", "Choose how long an iSCSI host waits before it logs in again");
  const std::string& name = command.add_argument("HOST", "The host");
  const std::string& delay = command.add_argument(
      "DELAY", "default, or none: answer DefaultTime2Wait=0, which departs from RFC 7143");
  set_array_action(command, [&](ArraySession& session) -> Status {
    if (delay != "default" && delay != "none") {
      return make_input_error("invalid delay '{}': expected default or none", delay);
    }
    return change_host(session, name, "relogin-delay", {{"skip", delay == "none"}});
  });
}

std::string format_luns(const Json& luns) {
  TextTable table{{"VOLUME", "LUN"}};
  for (const auto& entry : luns.items()) {
    table.push_back({entry.key(), entry.value().dump()});
  }
  return format_table(table);
}

void add_luns_command(const Command& parent) {
  const Command command = parent.add_subcommand("luns", "List the LUNs of an iSCSI host");
  const std::string& name = command.add_argument("HOST", "The host");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string path, get_host_path(name));
    ASSIGN_OR_RETURN(const Json host, session.client.get_document(path));
    if (!host.contains("luns")) {
      return make_error(StatusCode::kFailedPrecondition,
                        "firmware before 1.3.0 gives every host the LUNs of 'dyad volume list'");
    }
    return session.print_result(host.at("luns"), format_luns);
  });
}

void add_chap_commands(const Command& parent) {
  const Command set = parent.add_subcommand("set-chap", "Require CHAP in a host's iSCSI logins");
  const std::string& name = set.add_argument("HOST", "The host");
  const std::string& user = set.add_argument("--user", "The name that the host sends");
  const std::string& secret_path = set.add_argument("--secret-file", "Holds the host's secret");
  const std::string& mutual_user = set.add_option("--mutual-user", "The name that the array sends");
  const std::string& mutual_path =
      set.add_option("--mutual-secret-file", "Holds the array's secret");
  set_array_action(set, [&](ArraySession& session) -> Status {
    Json body{{"user", user}, {"mutual_user", mutual_user}};
    ASSIGN_OR_RETURN(body["secret"], read_secret_file(secret_path, min_chap_secret_length));
    if (!mutual_path.empty()) {
      ASSIGN_OR_RETURN(body["mutual_secret"],
                       read_secret_file(mutual_path, min_chap_secret_length));
    }
    return change_host(session, name, "chap", body);
  });

  const Command clear = parent.add_subcommand("clear-chap", "Let a host log in without CHAP");
  const std::string& cleared_name = clear.add_argument("HOST", "The host");
  set_array_action(clear, [&](ArraySession& session) {
    return change_host(session, cleared_name, "chap", Json::object());
  });
}

void add_dhchap_commands(const Command& parent) {
  const Command set =
      parent.add_subcommand("set-dhchap", "Require DH-HMAC-CHAP on a host's NVMe queues");
  const std::string& name = set.add_argument("HOST", "The host");
  const std::string& host_path =
      set.add_argument("--secret-file", "Holds the host's secret, from nvme gen-dhchap-key");
  const std::string& controller_path =
      set.add_option("--controller-secret-file", "Holds the array's secret");
  set_array_action(set, [&](ArraySession& session) -> Status {
    Json body;
    ASSIGN_OR_RETURN(body["host_secret"], read_secret_file(host_path));
    if (!controller_path.empty()) {
      ASSIGN_OR_RETURN(body["controller_secret"], read_secret_file(controller_path));
    }
    return change_host(session, name, "dhchap", body);
  });

  const Command clear =
      parent.add_subcommand("clear-dhchap", "Let a host connect without DH-HMAC-CHAP");
  const std::string& cleared_name = clear.add_argument("HOST", "The host");
  set_array_action(clear, [&](ArraySession& session) {
    return change_host(session, cleared_name, "dhchap", Json::object());
  });
}

// Adds the arguments that select volumes, and returns a function that builds their request fields.
std::function<Json()> add_volume_selection(const Command& command) {
  const std::vector<std::string>& volumes = command.add_list("VOLUME", "The volumes");
  const bool& all = command.add_flag("--all", "Every volume, including those created later");
  return [&] { return Json{{"volumes", volumes}, {"all_volumes", all}}; };
}

void add_map_command(const Command& parent) {
  const Command command = parent.add_subcommand("map", "Give a host access to volumes");
  const std::string& name = command.add_argument("HOST", "The host");
  const auto get_fields = add_volume_selection(command);
  const std::string& lun_text = command.add_option("--lun", "The LUN of a single volume, 0 to 255");
  const bool& is_read_only = command.add_flag("--read-only", "The host's writes fail");
  const bool& force = command.add_flag(
      "--force", "Even if the host had another volume at the LUN, or loses write access");
  set_array_action(command, [&, get_fields](ArraySession& session) -> Status {
    Json body = get_fields();
    if (is_read_only) {  // Firmware 1.3.0 refuses the field.
      body["read_only"] = true;
    }
    if (uint32_t lun = 0; absl::SimpleAtoi(lun_text, &lun)) {
      body["lun"] = lun;
    } else if (!lun_text.empty()) {
      return make_input_error("invalid --lun '{}': expected 0 to 255", lun_text);
    }
    return change_host(session, name, "map", body, force);
  });
}

void add_unmap_command(const Command& parent) {
  const Command command = parent.add_subcommand("unmap", "End a host's access to volumes");
  const std::string& name = command.add_argument("HOST", "The host");
  const auto get_fields = add_volume_selection(command);
  const bool& force = add_force_flag(command);
  set_array_action(command, [&, get_fields](ArraySession& session) -> Status {
    return change_host(session, name, "unmap", get_fields(), force);
  });
}

void add_remove_command(const Command& parent) {
  const Command command = parent.add_subcommand("remove", "Remove a host and end its access");
  const std::string& name = command.add_argument("NAME", "The host");
  const bool& force = add_force_flag(command);
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string path, get_host_path(name));
    return session.print_result(
        session.send_forcible_change("DELETE", path, force),
        [&](const Json&) { return fmt::format("Removed host {}.\n", name); });
  });
}

}  // namespace

void add_host_commands(const Command& program) {
  const Command parent = program.add_subcommand("host", "Control which hosts see which volumes");
  add_add_command(parent);
  add_connect_command(parent);
  set_array_action(parent.add_subcommand("list", "List the hosts and their paths"), list_hosts);
  add_iqn_commands(parent);
  add_relogin_delay_command(parent);
  add_luns_command(parent);
  add_chap_commands(parent);
  add_dhchap_commands(parent);
  add_paths_command(parent);
  add_map_command(parent);
  add_unmap_command(parent);
  add_remove_command(parent);
}

}  // namespace dyad::cli
