#include <absl/strings/str_join.h>

#include <algorithm>
#include <filesystem>

#include "admin/api_client/offline_status.h"
#include "admin/cli/array_commands.h"
#include "admin/cli/array_session.h"
#include "admin/install/array_setup.h"
#include "common/base/text_table.h"
#include "common/format/features.h"

namespace dyad::cli {
namespace {

// Returns no line if `value` is empty.
std::string format_line(std::string_view label, std::string_view value) {
  return value.empty() ? "" : fmt::format("{:>9}: {}\n", label, value);
}

std::string format_state(const Json& status) {
  return format_line("health", status.value("health", "")) +
         format_line("state", format_member(status, "state")) +
         format_line("cause", format_member(status, "cause")) +
         format_line("remedy", format_member(status, "remedy"));
}

std::string format_controller_state(const Json& controller) {
  std::string state = "offline";
  if (controller.at("online") == true) {
    state = controller.at("serving") == true ? "online" : "booting";
  }
  if (controller.at("drained") == true) {
    state += controller.at("safe_to_remove") == true ? ",drained" : ",draining";
  }
  return state;
}

std::string format_controllers(const Json& controllers) {
  TextTable table{{"CONTROLLER", "STATE", "FIRMWARE", "VOLUMES", "DIRTY", "PATHS", "NVME_PORTALS"}};
  for (const Json& controller : controllers) {
    table.push_back(
        {format_member(controller, "slot"), format_controller_state(controller),
         format_member(controller, "firmware"), format_member(controller, "volume_count"),
         format_size_member(controller, "dirty_bytes"),
         format_member(controller, "host_path_count"), format_member(controller, "nvme_portals")});
  }
  return format_table(table);
}

// Releases before 2.0.0 do not send the member.
std::string format_components(const Json& components) {
  TextTable table{{"NODE", "PROGRAM", "VERSION"}};
  for (const Json& component : components) {
    table.push_back({format_member(component, "node"), format_member(component, "program"),
                     format_member(component, "version")});
  }
  return components.empty() ? "" : "\n" + format_table(table);
}

std::string summarize_volumes(const Json& volumes) {
  std::map<std::string, int> counts_by_state;
  for (const Json& volume : volumes) {
    ++counts_by_state[format_member(volume, "state")];
  }
  std::string text;
  for (const auto& [state, count] : counts_by_state) {
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", count, state);
  }
  return text.empty() ? "none" : text;
}

std::string summarize_hosts(const Json& hosts) {
  const auto is_connected = [](const Json& host) { return !host.at("paths").empty(); };
  return fmt::format("{} of {} connected", std::count_if(hosts.begin(), hosts.end(), is_connected),
                     hosts.size());
}

std::string summarize_upgrade(const Json& upgrade) {
  const std::string phase = format_member(upgrade, "phase");
  if (upgrade.at("in_progress") == true || !format_member(upgrade, "failure").empty()) {
    return phase + " (see 'dyad upgrade status')";
  }
  return phase == "none" ? "" : phase;
}

std::string format_warnings(const Json& warnings) {
  std::string text;
  for (const Json& warning : warnings) {
    text += format_line("warning", format_member(warning, "cause")) +
            format_line("remedy", format_member(warning, "remedy"));
  }
  return text;
}

std::string summarize_io(const Json& io) {
  if (io.is_null() || io.at("latency_p99_ms").is_null()) {
    return "";
  }
  return fmt::format("{:.0f} op/s, p99 {:.2f} ms, longest pause {:.1f} ms in the last {:.0f} s",
                     io.at("ops_per_second").get<double>(), io.at("latency_p99_ms").get<double>(),
                     io.at("longest_pause_ms").get<double>(),
                     io.at("window_seconds").get<double>());
}

// Releases before 1.3.0 do not send the member.
std::string summarize_power_loss_protection(const Json& status) {
  const std::string protection = status.value("power_loss_protection", "");
  if (protection == "journal") {
    return "no battery; writes wait for the drives, so a power loss loses nothing";
  }
  return protection == "none" ? "no battery; a power loss can lose acknowledged writes" : "";
}

// Releases before 1.3.0 do not send the member.
std::string summarize_portal_takeover(const Json& controllers) {
  std::vector<std::string> parts;
  std::string readiness;
  bool has_obstacle = false;
  for (const Json& controller : controllers) {
    const Json takeover = controller.value("portal_takeover", Json::object());
    const Json is_ready = takeover.value("ready", Json());
    if (is_ready == true) {
      readiness = "ready for takeover";
    } else if (is_ready == false && !std::exchange(has_obstacle, true)) {
      parts.push_back("no takeover: " + format_member(takeover, "cause"));
    }
    if (!takeover.value("adopted_addresses", Json()).empty()) {
      parts.push_back(fmt::format("{} also serves {}", format_member(controller, "slot"),
                                  format_member(takeover, "adopted_addresses")));
    }
  }
  return parts.empty() ? readiness : absl::StrJoin(parts, "; ");
}

// Returns no line for an array without iSCSI portals. Release 1.0.0 sends neither member.
std::string format_iscsi_target(const Json& status) {
  std::vector<std::string> parts;
  for (const Json& controller : status.at("controllers")) {
    if (!controller.value("iscsi_portals", Json()).empty()) {
      parts.push_back(fmt::format("{} at {}", format_member(controller, "slot"),
                                  format_member(controller, "iscsi_portals")));
    }
  }
  return parts.empty() ? ""
                       : format_line("iqn", format_member(status, "iqn")) +
                             format_line("iscsi", absl::StrJoin(parts, "; "));
}

std::string summarize_space(const Json& status) {
  if (has_feature(status.value("format_level", 0U), Feature::store)) {
    return summarize_pool(status.at("pool"));
  }
  std::string text =
      fmt::format("{} of {} allocated", format_size_member(status, "allocated_bytes"),
                  format_size_member(status, "capacity_bytes"));
  for (const auto& [key, label] :
       {std::pair("used_bytes", "used"),
        std::pair("file_system_free_bytes", "free on their file system")}) {
    if (!status.value(key, Json()).is_null()) {
      text += fmt::format(", {} {}", format_size_member(status, key), label);
    }
  }
  return text;
}

// Release 1.0.0 sends no warnings, resync or io.
std::string format_status(const Json& status) {
  return format_state(status) + format_warnings(status.value("warnings", Json())) +
         format_line("resync", summarize_copy(status.value("resync", Json()))) +
         format_line("rebuild",
                     summarize_copy(status.value(Json::json_pointer("/pool/rebuild"), Json()))) +
         format_line("convert", summarize_conversion(
                                    status.value(Json::json_pointer("/pool/conversion"), Json()))) +
         format_line("nqn", format_member(status, "nqn")) + format_iscsi_target(status) +
         format_line("volumes", summarize_volumes(status.at("volumes"))) +
         format_line("hosts", summarize_hosts(status.at("hosts"))) +
         format_line("io", summarize_io(status.value("io", Json()))) +
         format_line("cache", fmt::format("{} of {} dirty, {} with a single copy",
                                          format_size_member(status, "dirty_bytes"),
                                          format_size_member(status, "cache_bytes"),
                                          format_size_member(status, "single_copy_bytes"))) +
         format_line("drives", summarize_space(status)) +
         format_line("power", summarize_power_loss_protection(status)) +
         format_line("portals", summarize_portal_takeover(status.at("controllers"))) +
         format_line("takeovers", format_member(status, "takeover_count")) +
         format_line("upgrade", summarize_upgrade(status.at("upgrade"))) + "\n" +
         format_controllers(status.at("controllers")) +
         format_components(status.value("components", Json()));
}

// The array cannot know this. An installation has its certificate beside its array file.
void add_rotation_warning(const Profile& profile, Json& status) {
  const std::string directory = std::filesystem::absolute(profile.certificate_file).parent_path();
  for (const Slot slot : all_slots) {
    if (install::is_rotation_pending(directory, slot)) {
      status["warnings"].push_back(
          {{"code", "secret_not_rotated"},
           {"cause",
            fmt::format("The machine that controller {} replaced still has the array secret.",
                        to_string(slot))},
           {"remedy", "Run 'dyad secret rotate', or the manual steps of access.md."}});
    }
  }
}

Status print_status(ArraySession& session) {
  StatusOr<Json> document = session.client.get_document("/v1/status");
  if (document.ok()) {
    api::diagnose_unreadable_format(*document);
    add_rotation_warning(session.client.get_profile(), *document);
  } else if (absl::IsUnavailable(document.status())) {
    RETURN_IF_ERROR(session.print_result(
        api::describe_unreachable_array(session.client.get_profile(), document.status()),
        format_state));
  }
  return session.print_result(document, format_status);
}

}  // namespace

void add_status_command(const Command& program) {
  set_array_action(program.add_subcommand("status", "Show the array's state, its cause and remedy"),
                   print_status);
}

}  // namespace dyad::cli
