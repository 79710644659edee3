#include "admin/cli/array_commands.h"
#include "common/base/text_table.h"
#include "common/config/names.h"

namespace dyad::cli {
namespace {

StatusOr<std::string> get_host_group_path(const std::string& name) {
  RETURN_IF_ERROR(validate_name("host group", name));
  return "/v1/host-groups/" + name;
}

// Each mapping has a row. Only a group's first row has its name and its hosts.
std::string format_host_groups(const Json& groups) {
  TextTable table{{"NAME", "HOSTS", "VOLUME", "LUN", "ACCESS"}};
  for (const Json& group : groups) {
    const size_t first_row = table.size();
    for (const Json& mapping : group.at("mappings")) {
      table.push_back({"", "", format_member(mapping, "volume"),
                       mapping.at("lun").is_null() ? "differs" : format_member(mapping, "lun"),
                       mapping.at("read_only") == true ? "read-only" : "read-write"});
    }
    table.resize(std::max(table.size(), first_row + 1), {"", "", "", "", ""});
    table[first_row][0] = format_member(group, "name");
    table[first_row][1] = format_member(group, "hosts");
  }
  return format_table(table);
}

std::string format_host_group(const Json& group) {
  return group.contains("deleted") ? format_later_deletion(group)
                                   : format_host_groups(Json::array({group}));
}

struct GroupChange {
  const char* verb;
  const char* description;
  bool takes_hosts;  // Otherwise it takes volumes.
  const char* force_description;
};

void add_group_change_command(const Command& parent, const GroupChange& change) {
  const Command command = parent.add_subcommand(change.verb, change.description);
  const std::string& name = command.add_argument("GROUP", "The host group");
  const std::vector<std::string>& names =
      change.takes_hosts ? command.add_list("HOST", "The hosts", /*required=*/true)
                         : command.add_list("VOLUME", "The volumes", /*required=*/true);
  const bool& force = command.add_flag("--force", change.force_description);
  const bool* is_read_only = std::string_view(change.verb) == "map"
                                 ? &command.add_flag("--read-only", "The members' writes fail")
                                 : nullptr;
  set_array_action(command, [&, change, is_read_only](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string path, get_host_group_path(name));
    Json body{{change.takes_hosts ? "hosts" : "volumes", names}};
    if (is_read_only != nullptr) {
      body["read_only"] = *is_read_only;
    }
    return session.print_result(
        session.send_forcible_change("POST", path + "/" + change.verb, force, body),
        format_host_group);
  });
}

void add_create_group_command(const Command& parent) {
  const Command command = parent.add_subcommand("create", "Create a host group");
  const std::string& name = command.add_argument("NAME", "The new group's name");
  const std::vector<std::string>& hosts = command.add_list("HOST", "Its first members");
  set_array_action(command, [&](ArraySession& session) {
    return session.print_result(
        session.post_change("/v1/host-groups", {{"name", name}, {"hosts", hosts}}),
        format_host_group);
  });
}

void add_delete_group_command(const Command& parent) {
  const Command command =
      parent.add_subcommand("delete", "Delete a host group. Its members keep their volumes");
  const std::string& name = command.add_argument("NAME", "The host group");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string path, get_host_group_path(name));
    return session.print_result(session.client.send_change("DELETE", path), [&](const Json&) {
      return fmt::format("Deleted host group {}. Its members keep their volumes.\n", name);
    });
  });
}

Status list_host_groups(ArraySession& session) {
  return session.print_result(session.client.get_document("/v1/host-groups"), [](const Json& list) {
    return format_host_groups(list.at("host_groups"));
  });
}

}  // namespace

void add_host_group_commands(const Command& program) {
  constexpr const char* reuse = "Even if a host had another volume at a LUN, or loses write access";
  constexpr const char* connected = "Even if a host is connected, so that its I/O fails";
  const Command parent = program.add_subcommand("host-group", "Map volumes to a cluster of hosts");
  add_create_group_command(parent);
  set_array_action(parent.add_subcommand("list", "List the host groups and their volumes"),
                   list_host_groups);
  for (const GroupChange& change : {
           GroupChange{"add", "Add hosts, which get the group's volumes", true, reuse},
           GroupChange{"remove", "Remove hosts, which lose the group's volumes", true, connected},
           GroupChange{"map", "Give every member access to volumes", false, reuse},
           GroupChange{"unmap", "End every member's access to volumes", false, connected},
       }) {
    add_group_change_command(parent, change);
  }
  add_delete_group_command(parent);
}

}  // namespace dyad::cli
