#include "base/text_table.h"
#include "base/units.h"
#include "cli/array_commands.h"
#include "cli/array_session.h"
#include "config/names.h"

namespace dyad::cli {
namespace {

constexpr Duration serve_timeout = 60s;

StatusOr<std::string> get_volume_path(const std::string& name) {
  RETURN_IF_ERROR(validate_name("volume", name));
  return "/v1/volumes/" + name;
}

std::string format_volumes(const Json& volumes) {
  TextTable table{{"NAME", "NSID", "LUN", "SIZE", "BLOCK", "OWNER", "PREFERRED", "STATE"}};
  for (const Json& volume : volumes) {
    table.push_back({format_member(volume, "name"), format_member(volume, "nsid"),
                     format_member(volume, "lun"), format_size_member(volume, "size_bytes"),
                     format_member(volume, "block_bytes"), format_member(volume, "owner"),
                     format_member(volume, "preferred_owner"), format_member(volume, "state")});
  }
  return format_table(table);
}

std::string format_volume(const Json& volume) { return format_volumes(Json::array({volume})); }

bool is_served(const Json& volume) { return volume.at("served") == true; }

bool is_moved(const Json& volume) {
  return is_served(volume) && volume.at("owner") == volume.at("preferred_owner");
}

// Waits until `is_done` holds for the volume at `path`, and prints the volume.
Status wait_for_volume(ArraySession& session, const std::string& path,
                       bool (*is_done)(const Json&)) {
  return session.print_result(
      explain_timeout(session.client.wait_until(path, is_done, serve_timeout),
                      "the change is stored, but has not taken effect yet"),
      format_volume);
}

void add_create_command(const Command& parent) {
  const Command command = parent.add_subcommand("create", "Create a volume that reads as zeros");
  const std::string& name = command.add_argument("NAME", "The new volume's name");
  const std::string& size = command.add_argument("--size", "Its size, such as 1GiB");
  const std::string& block_size = command.add_option("--block-size", "512 or 4096", "4096");
  const std::string& owner = command.add_option(
      "--owner", "The preferred owner: a or b (default: the one with fewer volumes)");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string path, get_volume_path(name));
    Json body{{"name", name}, {"owner", owner.empty() ? Json() : Json(owner)}};
    ASSIGN_OR_RETURN(body["size_bytes"], parse_size(size));
    ASSIGN_OR_RETURN(body["block_bytes"], parse_size(block_size));
    RETURN_IF_ERROR(session.post_change("/v1/volumes", body).status());
    return wait_for_volume(session, path, is_served);
  });
}

Status list_volumes(ArraySession& session) {
  return session.print_result(session.client.get_document("/v1/volumes"),
                              [](const Json& list) { return format_volumes(list.at("volumes")); });
}

void add_resize_command(const Command& parent) {
  const Command command = parent.add_subcommand("resize", "Grow a volume while hosts use it");
  const std::string& name = command.add_argument("NAME", "The volume");
  const std::string& size = command.add_argument("--size", "Its new size, such as 2GiB");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string path, get_volume_path(name));
    ASSIGN_OR_RETURN(const uint64_t size_bytes, parse_size(size));
    RETURN_IF_ERROR(session.post_change(path + "/resize", {{"size_bytes", size_bytes}}).status());
    return wait_for_volume(session, path, is_served);
  });
}

void add_move_command(const Command& parent) {
  const Command command = parent.add_subcommand("move", "Hand a volume over to a controller");
  const std::string& name = command.add_argument("NAME", "The volume");
  const std::string& owner = command.add_argument("CONTROLLER", "Its new preferred owner: a or b");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string path, get_volume_path(name));
    RETURN_IF_ERROR(session.post_change(path + "/move", {{"owner", owner}}).status());
    return wait_for_volume(session, path, is_moved);
  });
}

void add_delete_command(const Command& parent) {
  const Command command = parent.add_subcommand("delete", "Delete a volume and its data");
  const std::string& name = command.add_argument("NAME", "The volume");
  const bool& force = command.add_flag("--force", "Delete it even if a host maps it by name");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string path, get_volume_path(name));
    return session.print_result(
        session.client.send_change("DELETE", fmt::format("{}?force={}", path, force)),
        [&](const Json&) { return fmt::format("Deleted volume {}.\n", name); });
  });
}

}  // namespace

void add_volume_commands(const Command& program) {
  const Command parent = program.add_subcommand("volume", "Create, list and change volumes");
  add_create_command(parent);
  set_array_action(parent.add_subcommand("list", "List the volumes"), list_volumes);
  add_resize_command(parent);
  add_move_command(parent);
  add_delete_command(parent);
}

}  // namespace dyad::cli
