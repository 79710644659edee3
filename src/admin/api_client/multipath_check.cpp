#include "admin/api_client/multipath_check.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

namespace dyad::api {
namespace {

using Portals = std::multiset<std::string>;

// The highest format level of release 1.3.0, which forwards the commands of such a session.
constexpr uint32_t forwarding_format_level = 3;

Portals list_session_portals(const Json& host) {
  Portals portals;
  for (const Json& path : host.at("paths")) {
    if (path.contains("protocol") && path.at("protocol") == "iscsi") {
      portals.insert(path.at("portal").get<std::string>());
    }
  }
  return portals;
}

}  // namespace

upgrade::Obstacles find_multipath_obstacles(const Json& status, std::optional<Slot> slot) {
  Portals all_portals;
  Portals failing_portals;
  for (const Json& controller : status.at("controllers")) {
    const auto slot_name = controller.at("slot").get<std::string>();
    const Portals portals = controller.value("iscsi_portals", Portals());
    all_portals.insert(portals.begin(), portals.end());
    const Json& image = status.at("upgrade").at("running").at(slot_name);
    if ((!slot || to_string(*slot) == slot_name) && !image.is_null() &&
        image.at("max_format_level") < forwarding_format_level) {
      failing_portals.insert(portals.begin(), portals.end());
    }
  }
  upgrade::Obstacles obstacles;
  for (const Json& host : status.at("hosts")) {
    // The status does not say which sessions have a multipath layer. That logs in once per portal.
    const Portals portals = list_session_portals(host);
    if (portals != all_portals &&
        std::ranges::find_first_of(portals, failing_portals) != portals.end()) {
      obstacles.push_back(
          {"iscsi_multipath_unknown",
           fmt::format("host {} may have iSCSI sessions without multipath, whose I/O the running "
                       "firmware fails before it restarts",
                       host.at("name").get<std::string>()),
           "end those sessions, or use --assume-multipath if it has none"});
    }
  }
  return obstacles;
}

}  // namespace dyad::api
