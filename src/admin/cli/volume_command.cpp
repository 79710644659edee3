#include "admin/cli/administration_commands.h"
#include "admin/cli/array_commands.h"
#include "admin/cli/array_session.h"
#include "admin/cli/option_set.h"
#include "admin/cli/snapshot_commands.h"
#include "common/base/text_table.h"
#include "common/base/units.h"
#include "common/config/names.h"
#include "controller/control_plane/lost_ranges.h"

namespace dyad::cli {
namespace {

constexpr Duration serve_timeout = 60s;

StatusOr<std::string> get_volume_path(const std::string& name) {
  RETURN_IF_ERROR(validate_name("volume", name));
  return "/v1/volumes/" + name;
}

// Firmware 1.0 reports no limits.
std::string format_limits(const Json& volume) {
  const auto max_iops = volume.value("max_iops", uint64_t{0});
  const auto max_bytes = volume.value("max_bytes_per_second", uint64_t{0});
  return fmt::format("{}{}{}", max_iops != 0 ? fmt::format("{} IOPS", max_iops) : "",
                     max_iops != 0 && max_bytes != 0 ? ", " : "",
                     max_bytes != 0 ? format_size(max_bytes) + "/s" : "");
}

std::string format_volumes(const Json& volumes) {
  TextTable table{{"NAME", "NSID", "LUN", "SIZE", "USED", "BLOCK", "OWNER", "PREFERRED", "STATE",
                   "SNAPSHOTS", "LIMITS"}};
  for (const Json& volume : volumes) {
    table.push_back(
        {format_member(volume, "name"), format_member(volume, "nsid"), format_member(volume, "lun"),
         format_size_member(volume, "size_bytes"),
         volume.contains("used_bytes") ? format_size_member(volume, "used_bytes") : "",
         format_member(volume, "block_bytes"), format_member(volume, "owner"),
         format_member(volume, "preferred_owner"), format_member(volume, "state"),
         volume.contains("snapshot_bytes") ? format_size_member(volume, "snapshot_bytes") : "",
         format_limits(volume)});
  }
  return format_table(table);
}

std::string format_volume(const Json& volume) {
  if (volume.contains("deleted")) {
    return format_later_deletion(volume);
  }
  const std::string table = format_volumes(Json::array({volume}));
  return volume.value("also_moved", Json()).empty()
             ? table
             : fmt::format("{}The other volumes of its partition moved with it: {}\n", table,
                           format_member(volume, "also_moved"));
}

bool is_served(const Json& volume) { return volume.at("served") == true; }

bool is_moved(const Json& volume) {
  return is_served(volume) && volume.at("owner") == volume.at("preferred_owner");
}

// Waits until `is_done` holds for the changed volume, or it is deleted, and prints it with
// `extra_members`.
Status wait_for_volume(ArraySession& session, const std::string& name, bool (*is_done)(const Json&),
                       const Json& extra_members = Json::object()) {
  ASSIGN_OR_RETURN(const std::string path, get_volume_path(name));
  StatusOr<Json> volume = explain_timeout(session.client.wait_until(path, is_done, serve_timeout),
                                          "the change is stored, but has not taken effect yet");
  if (absl::IsNotFound(volume.status())) {
    volume = Json{{"name", name}, {"deleted", true}};
  } else if (volume.ok()) {
    volume->update(extra_members);
  }
  return session.print_result(volume, format_volume);
}

void add_create_command(const Command& parent) {
  const Command command = parent.add_subcommand("create", "Create a volume that reads as zeros");
  const std::string& name = command.add_argument("NAME", "The new volume's name");
  const std::string& size = command.add_argument("--size", "Its size, such as 1GiB");
  const std::string& block_size = command.add_option("--block-size", "512 or 4096", "512");
  const std::string& owner = command.add_option(
      "--owner", "The preferred owner: a or b (default: the one with fewer volumes)");
  const bool& force = command.add_flag(
      "--force", "Even if it gets the NSID or LUN that a volume recently released");
  set_array_action(command, [&](ArraySession& session) -> Status {
    RETURN_IF_ERROR(validate_name("volume", name));
    Json body{{"name", name}, {"owner", owner.empty() ? Json() : Json(owner)}};
    ASSIGN_OR_RETURN(body["size_bytes"], parse_size(size));
    ASSIGN_OR_RETURN(body["block_bytes"], parse_size(block_size));
    RETURN_IF_ERROR(session.send_forcible_change("POST", "/v1/volumes", force, body).status());
    return wait_for_volume(session, name, is_served);
  });
}

void add_clone_command(const Command& parent) {
  const Command command = parent.add_subcommand(
      "clone", "Create a volume with the contents of a snapshot or of a volume, without copying");
  const std::string& source = command.add_argument("SOURCE", "VOLUME@SNAPSHOT, or VOLUME");
  const std::string& name = command.add_argument("NEW", "The new volume's name");
  const bool& is_read_only = command.add_flag("--read-only", "No host can write the clone");
  const bool& force = command.add_flag(
      "--force", "Even if it gets the NSID or LUN that a volume recently released");
  set_array_action(command, [&](ArraySession& session) -> Status {
    const size_t separator = source.find('@');
    ASSIGN_OR_RETURN(const std::string path, get_volume_path(source.substr(0, separator)));
    RETURN_IF_ERROR(validate_name("volume", name));
    Json body{{"name", name}, {"read_only", is_read_only}, {"force", force}};
    if (separator != std::string::npos) {
      RETURN_IF_ERROR(validate_name("snapshot", source.substr(separator + 1)));
      body["snapshot"] = source.substr(separator + 1);
    }
    RETURN_IF_ERROR(post_after_destage(session, path + "/clone", body).status());
    return wait_for_volume(session, name, is_served);
  });
}

std::string format_deleted_volumes(const Json& list) {
  TextTable table{{"NAME", "UUID", "SIZE", "USED", "SNAPSHOTS", "DELETED", "EXPIRES"}};
  for (const Json& volume : list.at("volumes")) {
    table.push_back({format_member(volume, "name"), format_member(volume, "uuid"),
                     format_size_member(volume, "size_bytes"),
                     format_size_member(volume, "used_bytes"),
                     format_member(volume, "snapshot_count"),
                     format_member(volume, "deletion_time"), format_member(volume, "expiry_time")});
  }
  return format_table(table);
}

void add_list_command(const Command& parent) {
  const Command command = parent.add_subcommand("list", "List the volumes");
  const bool& lists_deleted = command.add_flag("--deleted", "Those that can be undeleted instead");
  set_array_action(command, [&](ArraySession& session) {
    if (lists_deleted) {
      return session.print_result(session.client.get_document("/v1/deleted-volumes"),
                                  format_deleted_volumes);
    }
    return session.print_result(session.client.get_document("/v1/volumes"), [](const Json& list) {
      return format_volumes(list.at("volumes"));
    });
  });
}

void add_resize_command(const Command& parent) {
  const Command command = parent.add_subcommand("resize", "Grow a volume while hosts use it");
  const std::string& name = command.add_argument("NAME", "The volume");
  const std::string& size = command.add_argument("--size", "Its new size, such as 2GiB");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string path, get_volume_path(name));
    ASSIGN_OR_RETURN(const uint64_t size_bytes, parse_size(size));
    RETURN_IF_ERROR(session.post_change(path + "/resize", {{"size_bytes", size_bytes}}).status());
    return wait_for_volume(session, name, is_served);
  });
}

void add_rename_command(const Command& parent) {
  const Command command = parent.add_subcommand("rename", "Rename a volume. Its hosts keep it");
  const std::string& name = command.add_argument("OLD", "The volume");
  const std::string& new_name = command.add_argument("NEW", "Its new name");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string path, get_volume_path(name));
    return session.print_result(session.post_change(path + "/rename", {{"name", new_name}}),
                                format_volume);
  });
}

void add_move_command(const Command& parent) {
  const Command command = parent.add_subcommand(
      "move", "Hand a volume over to a controller; at format level 4, with its partition");
  const std::string& name = command.add_argument("NAME", "The volume");
  const std::string& owner = command.add_argument(
      "CONTROLLER", "Its new preferred owner: a or b, or auto to let the load decide");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string path, get_volume_path(name));
    ASSIGN_OR_RETURN(const Json reply, session.post_change(path + "/move", {{"owner", owner}}));
    return wait_for_volume(session, name, is_moved,
                           {{"also_moved", reply.value("also_moved", Json::array())}});
  });
}

// Returns null, which keeps the limit, if the option is absent.
StatusOr<Json> parse_limit(const char* option_name, const std::string& text,
                           const StatusOr<uint64_t>& value) {
  if (text.empty() || text == "none") {
    return text.empty() ? Json() : Json(0);
  }
  if (!value.ok()) {
    return make_input_error("{}: {}", option_name, get_message(value.status()));
  }
  return Json(*value);
}

void add_limit_command(const Command& parent) {
  const Command command = parent.add_subcommand("limit", "Limit a volume's IOPS and bandwidth");
  const std::string& name = command.add_argument("NAME", "The volume");
  const std::string& iops = command.add_option("--iops", "Reads and writes per second, or none");
  const std::string& bandwidth =
      command.add_option("--bandwidth", "Bytes per second, such as 200MB, or none");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string path, get_volume_path(name));
    if (iops.empty() && bandwidth.empty()) {
      return make_input_error("expected --iops or --bandwidth");
    }
    Json body;
    ASSIGN_OR_RETURN(body["max_iops"],
                     parse_limit("--iops", iops, parse_integer<uint64_t, 0, UINT32_MAX>(iops)));
    ASSIGN_OR_RETURN(body["max_bytes_per_second"],
                     parse_limit("--bandwidth", bandwidth, parse_size(bandwidth)));
    return session.print_result(session.post_change(path + "/limits", body), format_volume);
  });
}

std::string format_reservations(const Json& reservations) {
  if (reservations.contains("deleted")) {
    return format_later_deletion(reservations);
  }
  if (!reservations.value("reserved_by", Json()).is_null()) {
    return fmt::format("reservation: SCSI RESERVE by host {}\n",
                       format_member(reservations, "reserved_by"));
  }
  TextTable table{{"HOST", "PROTOCOL", "KEY", "HOLDER"}};
  for (const Json& entry : reservations.at("registrations")) {
    table.push_back({format_member(entry, "host"), format_member(entry, "protocol"),
                     format_member(entry, "key"), entry.at("holder") == true ? "yes" : "no"});
  }
  return fmt::format("reservation: {}\n{}", format_member(reservations, "type"),
                     format_table(table));
}

void add_reservations_command(const Command& parent) {
  const Command command =
      parent.add_subcommand("reservations", "Show the hosts' persistent reservations of a volume");
  const std::string& name = command.add_argument("NAME", "The volume");
  const bool& should_clear =
      command.add_flag("--clear", "Remove them all, after which fenced hosts can write again");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string path, get_volume_path(name));
    return session.print_result(should_clear ? session.post_change(path + "/clear-reservations")
                                             : session.client.get_document(path + "/reservations"),
                                format_reservations);
  });
}

// Joins the parts in which the API returns the list.
StatusOr<Json> fetch_lost_blocks(ArraySession& session, const std::string& name) {
  ASSIGN_OR_RETURN(const std::string path, get_volume_path(name));
  LostRanges lost;
  bool is_final = true;
  Json unlisted_loss_time;
  for (Json offset_bytes = 0; !offset_bytes.is_null();) {
    ASSIGN_OR_RETURN(const Json part,
                     session.client.get_document(
                         fmt::format("{}/lost-blocks?offset_bytes={}", path, offset_bytes.dump())));
    for (const Json& range : part.at("ranges")) {
      lost.append_range({range.at("offset_bytes"), range.at("length_bytes")});
    }
    is_final &= part.at("final") == true;
    unlisted_loss_time = part.at("unlisted_loss_time");
    offset_bytes = part.at("next_offset_bytes");
  }
  Json ranges = Json::array();
  uint64_t lost_bytes = 0;
  for (const auto& [offset_bytes, length_bytes] : lost.ranges) {
    ranges.push_back({{"offset_bytes", offset_bytes}, {"length_bytes", length_bytes}});
    lost_bytes += length_bytes;
  }
  return Json{{"name", name},
              {"final", is_final},
              {"unlisted_loss_time", std::move(unlisted_loss_time)},
              {"lost_bytes", lost_bytes},
              {"ranges", std::move(ranges)}};
}

std::string format_lost_blocks(const Json& lost) {
  TextTable table{{"OFFSET_BYTES", "LENGTH_BYTES"}};
  for (const Json& range : lost.at("ranges")) {
    table.push_back({format_member(range, "offset_bytes"), format_member(range, "length_bytes")});
  }
  std::string text = table.size() == 1 ? fmt::format("No block of volume {} gives media errors.\n",
                                                     format_member(lost, "name"))
                                       : format_table(table);
  if (lost.at("final") != true) {
    text += "The list is not final while a rebuild runs, or over two drives are faulty.\n";
  }
  if (!lost.at("unlisted_loss_time").is_null()) {
    text += fmt::format(
        "The recovery at {} gave up writes at unknown offsets. Any block that has not been "
        "written since can have older data, and is not listed.\n",
        format_member(lost, "unlisted_loss_time"));
  }
  return text;
}

void add_lost_blocks_command(const Command& parent) {
  const Command command =
      parent.add_subcommand("lost-blocks", "List the ranges of a volume that give media errors");
  const std::string& name = command.add_argument("NAME", "The volume");
  set_array_action(command, [&](ArraySession& session) {
    return session.print_result(fetch_lost_blocks(session, name), format_lost_blocks);
  });
}

std::string format_deletion(const Json& deletion) {
  const std::string name = format_member(deletion, "name");
  return deletion.contains("expiry_time")
             ? fmt::format(
                   "Deleted volume {0}. Until {1}, 'dyad volume undelete {0}' brings it "
                   "back.\n",
                   name, format_member(deletion, "expiry_time"))
             : fmt::format("Deleted volume {}.\n", name);
}

void add_delete_command(const Command& parent) {
  const Command command = parent.add_subcommand(
      "delete", "Delete a volume and its snapshots; at format level 4, keep them for 24 hours");
  const std::string& name = command.add_argument("NAME", "The volume");
  const bool& force =
      command.add_flag("--force", "Delete it even if a host maps it by name or is connected to it");
  const bool& should_erase = command.add_flag(
      "--now", "Erase it for good. If no volume has that name or UUID, erase the deleted one");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(std::string path, get_volume_path(name));
    path += fmt::format("?force={}", force);
    StatusOr<Json> reply =
        session.client.send_change("DELETE", should_erase ? path + "&now=true" : path);
    // Firmware 1.3.0 always erases at once.
    if (get_message(reply.status()).ends_with("unknown field 'now'")) {
      reply = session.client.send_change("DELETE", path);
    }
    return session.print_result(reply, format_deletion);
  });
}

void add_undelete_command(const Command& parent) {
  const Command command = parent.add_subcommand(
      "undelete", "Bring a deleted volume back, with its identity and snapshots, but unmapped");
  const std::string& name =
      command.add_argument("NAME", "Its UUID, or its name for the last one that was deleted");
  const std::string& new_name = command.add_option("--as", "Its new name");
  set_array_action(command, [&](ArraySession& session) -> Status {
    RETURN_IF_ERROR(validate_name("volume", name));
    ASSIGN_OR_RETURN(const Json volume,
                     session.post_change(fmt::format("/v1/deleted-volumes/{}/undelete", name),
                                         {{"name", new_name.empty() ? Json() : Json(new_name)}}));
    return wait_for_volume(session, volume.at("name"), is_served);
  });
}

}  // namespace

void add_volume_commands(const Command& program) {
  const Command parent = program.add_subcommand("volume", "Create, list and change volumes");
  add_create_command(parent);
  add_clone_command(parent);
  add_list_command(parent);
  add_resize_command(parent);
  add_rename_command(parent);
  add_move_command(parent);
  add_limit_command(parent);
  add_reservations_command(parent);
  add_lost_blocks_command(parent);
  add_delete_command(parent);
  add_undelete_command(parent);
  add_recover_command(parent);
}

}  // namespace dyad::cli
