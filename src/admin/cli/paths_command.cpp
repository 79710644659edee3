#include <algorithm>

#include "admin/cli/array_session.h"
#include "admin/cli/member_table.h"
#include "admin/cli/monitoring_commands.h"

namespace dyad::cli {
namespace {

struct Protocol {
  const char* name;
  const char* host_member;     // A host uses the protocol if this member is not empty.
  const char* portals_member;  // Of a controller.
};
constexpr std::array protocols{Protocol{"nvme", "nqn", "nvme_portals"},
                               Protocol{"iscsi", "iqn", "iscsi_portals"}};

// Adds each path that `host` could have, so that a missing one shows.
void add_host_paths(const Json& host, const Json& controller, Json& paths) {
  const Json& live_paths = host.at("paths");
  for (const Protocol& protocol : protocols) {
    if (format_member(host, protocol.host_member).empty()) {
      continue;
    }
    for (const Json& portal : controller.at(protocol.portals_member)) {
      const auto association_count =
          std::count_if(live_paths.begin(), live_paths.end(),
                        [&](const Json& path) { return path.at("portal") == portal; });
      const char* missing_state = controller.at("serving") == true ? "disconnected" : "port-down";
      paths.push_back({{"host", host.at("name")},
                       {"controller", controller.at("slot")},
                       {"protocol", protocol.name},
                       {"portal", portal},
                       {"state", association_count > 0 ? "live" : missing_state},
                       {"association_count", association_count}});
    }
  }
}

std::string format_paths(const Json& document) {
  return format_member_table(document.at("paths"), {{"HOST", "host"},
                                                    {"CONTROLLER", "controller"},
                                                    {"PROTOCOL", "protocol"},
                                                    {"PORTAL", "portal"},
                                                    {"STATE", "state"}});
}

// Selects all hosts if `names` is empty.
StatusOr<Json> select_hosts(const Json& hosts, const std::vector<std::string>& names) {
  Json selected = names.empty() ? hosts : Json::array();
  for (const std::string& name : names) {
    const auto host = std::find_if(hosts.begin(), hosts.end(),
                                   [&](const Json& entry) { return entry.at("name") == name; });
    if (host == hosts.end()) {
      return make_error(StatusCode::kNotFound, "no host is named '{}'", name);
    }
    selected.push_back(*host);
  }
  return selected;
}

Status print_paths(ArraySession& session, const std::vector<std::string>& names) {
  ASSIGN_OR_RETURN(const Json status, session.client.get_document("/v1/status"));
  ASSIGN_OR_RETURN(const Json hosts, select_hosts(status.at("hosts"), names));
  Json paths = Json::array();
  for (const Json& host : hosts) {
    for (const Json& controller : status.at("controllers")) {
      add_host_paths(host, controller, paths);
    }
  }
  return session.print_result(Json{{"paths", std::move(paths)}}, format_paths);
}

}  // namespace

void add_paths_command(const Command& host_command) {
  const Command command =
      host_command.add_subcommand("paths", "Show each host's path to each portal, live or not");
  const std::vector<std::string>& names = command.add_list("HOST", "The hosts (default: all)");
  set_array_action(command, [&](ArraySession& session) { return print_paths(session, names); });
}

}  // namespace dyad::cli
