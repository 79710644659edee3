#include "admin/cli/backup_transfer.h"
#include "admin/cli/snapshot_commands.h"
#include "common/base/text_table.h"
#include "common/base/units.h"
#include "common/config/names.h"
#include "common/config/snapshot_rules.h"

namespace dyad::cli {
namespace {

// For the destage of a whole cache to slow drives.
constexpr Duration destage_wait_timeout = 10min;
// Of a snapshot's volumes, in the text.
constexpr size_t max_name_count = 4;

StatusOr<std::string> get_snapshot_path(const std::string& name) {
  RETURN_IF_ERROR(validate_name("snapshot", name));
  return "/v1/snapshots/" + name;
}

std::string format_snapshot_volumes(const Json& snapshot) {
  const Json& members = snapshot.at("volumes");
  std::string text;
  const size_t name_count = std::min(members.size(), max_name_count);
  for (size_t index = 0; index < name_count; ++index) {
    text += fmt::format("{}{}{}", index == 0 ? "" : ", ", format_member(members[index], "name"),
                        members[index].at("deleted") == true ? " (deleted)" : "");
  }
  const size_t other_count = snapshot.at("volume_count").get<size_t>() - name_count;
  return other_count == 0 ? text : fmt::format("{} and {} more", text, other_count);
}

std::string format_snapshots(const Json& snapshots) {
  TextTable table{{"NAME", "TIME", "KIND", "EXPIRES", "LOCKED", "USED", "REFERENCED", "VOLUMES"}};
  for (const Json& snapshot : snapshots) {
    table.push_back(
        {format_member(snapshot, "name"), format_member(snapshot, "time"),
         format_member(snapshot, "kind"), format_member(snapshot, "expiry_time"),
         snapshot.at("locked") == true ? "yes" : "no", format_size_member(snapshot, "used_bytes"),
         format_size_member(snapshot, "referenced_bytes"), format_snapshot_volumes(snapshot)});
  }
  return format_table(table);
}

std::string format_snapshot(const Json& snapshot) {
  return snapshot.contains("deleted") ? format_later_deletion(snapshot)
                                      : format_snapshots(Json::array({snapshot}));
}

void add_snapshot_create_command(const Command& parent) {
  const Command command =
      parent.add_subcommand("create", "Take a snapshot of volumes, all at one instant");
  const std::string& name = command.add_argument("NAME", "The new snapshot's name");
  const auto& volume_names = command.add_list("VOLUME", "Its volumes", /*required=*/true);
  const std::string& retention =
      command.add_option("--retain", "Delete it after this time, such as 7d (default: never)");
  const bool& is_locked = command.add_flag(
      "--locked", "Until then, nobody can delete it or its volumes. This cannot be undone");
  set_array_action(command, [&](ArraySession& session) -> Status {
    RETURN_IF_ERROR(validate_name("snapshot", name));
    Json body{{"name", name}, {"volumes", volume_names}, {"locked", is_locked}};
    ASSIGN_OR_RETURN(body["retention_seconds"], parse_seconds("--retain", retention));
    return session.print_result(session.post_change("/v1/snapshots", body), format_snapshot);
  });
}

// Joins the pages in which the API returns the list.
StatusOr<Json> fetch_snapshots(ArraySession& session, const std::string& volume_name) {
  RETURN_IF_ERROR(volume_name.empty() ? Status() : validate_name("volume", volume_name));
  const std::string query =
      session.json_output ? "?" : fmt::format("?max_volumes={}&", max_name_count);
  Json snapshots = Json::array();
  for (Json from_id = 0; !from_id.is_null();) {
    const std::string path = volume_name.empty()
                                 ? fmt::format("/v1/snapshots{}from_id={}", query, from_id.dump())
                                 : fmt::format("/v1/volumes/{}/snapshots", volume_name);
    ASSIGN_OR_RETURN(Json page, session.client.get_document(path));
    std::ranges::move(page.at("snapshots"), std::back_inserter(snapshots));
    from_id = page.at("next_id");
  }
  return Json{{"snapshots", std::move(snapshots)}};
}

void add_snapshot_list_command(const Command& parent) {
  const Command command = parent.add_subcommand("list", "List the snapshots, oldest first");
  const std::string& volume_name = command.add_option("VOLUME", "Only those of this volume");
  set_array_action(command, [&](ArraySession& session) {
    return session.print_result(fetch_snapshots(session, volume_name), [](const Json& list) {
      return format_snapshots(list.at("snapshots"));
    });
  });
}

void add_snapshot_delete_command(const Command& parent) {
  const Command command =
      parent.add_subcommand("delete", "Delete a snapshot. Its clones keep their data");
  const std::string& name = command.add_argument("NAME", "The snapshot");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string path, get_snapshot_path(name));
    return session.print_result(session.client.send_change("DELETE", path), [&](const Json&) {
      return fmt::format("Deleted snapshot {}.\n", name);
    });
  });
}

std::string format_restore(const Json& restore) {
  return fmt::format(
      "Restored {} from snapshot {}. For 24 hours, snapshot {} has the replaced data.\n",
      format_member(restore, "volumes"), format_member(restore, "snapshot"),
      format_member(restore, "undo_snapshot"));
}

void add_snapshot_restore_command(const Command& parent) {
  const Command command = parent.add_subcommand(
      "restore", "Return volumes to a snapshot, after a snapshot of what that replaces");
  const std::string& name = command.add_argument("NAME", "The snapshot");
  const auto& volume_names = command.add_list("VOLUME", "Only these of its volumes");
  const bool& force = command.add_flag(
      "--force", "Even if a host is connected. A mounted file system would be corrupted");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string path, get_snapshot_path(name));
    ASSIGN_OR_RETURN(const Json restore,
                     post_after_destage(session, path + "/restore",
                                        {{"volumes", volume_names}, {"force", force}}));
    RETURN_IF_ERROR(wait_for_restore(session, restore));
    return session.print_result(restore, format_restore);
  });
}

}  // namespace

void add_snapshot_commands(const Command& program) {
  const Command parent =
      program.add_subcommand("snapshot", "Take, restore, export and import snapshots");
  add_snapshot_create_command(parent);
  add_snapshot_list_command(parent);
  add_snapshot_delete_command(parent);
  add_snapshot_restore_command(parent);
  add_diff_command(parent);
  add_export_command(parent);
  add_import_command(parent);
}

// All volumes of a restore switch in one transaction, so any of them shows its end.
Status wait_for_restore(ArraySession& session, const Json& restore) {
  const auto has_ended = [](const Json& volume) {
    return volume.at("restoring") == false && volume.at("served") == true;
  };
  for (const Json& name : restore.at("volumes")) {
    const StatusOr<Json> volume =
        explain_timeout(session.client.wait_until("/v1/volumes/" + name.get<std::string>(),
                                                  has_ended, destage_wait_timeout),
                        "the restore continues, and its volumes serve no I/O until it ends");
    if (!absl::IsNotFound(volume.status())) {
      return volume.status();
    }
  }
  return {};
}

StatusOr<Json> post_after_destage(ArraySession& session, const std::string& path,
                                  const Json& body) {
  const auto deadline = std::chrono::steady_clock::now() + destage_wait_timeout;
  while (true) {
    StatusOr<Json> reply = session.post_change(path, body);
    // kUnavailable means that nothing was changed.
    if (!absl::IsUnavailable(reply.status()) ||
        get_message(reply.status()).find(destage_wait_message) == std::string_view::npos ||
        std::chrono::steady_clock::now() >= deadline) {
      return reply;
    }
    session.print_progress("Waiting for cached writes to reach the drives");
  }
}

StatusOr<Json> parse_seconds(std::string_view option_name, const std::string& text) {
  if (text.empty()) {
    return Json();
  }
  const StatusOr<Duration> duration = parse_duration(text);
  if (!duration.ok() || *duration % 1s != 0s) {
    return make_input_error(
        "{}: invalid duration '{}': expected whole seconds, such as 30s, 1h or 7d, up to 365d",
        option_name, text);
  }
  return Json(static_cast<uint64_t>(*duration / 1s));
}

}  // namespace dyad::cli
