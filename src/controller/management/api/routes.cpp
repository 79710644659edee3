#include "controller/management/api/routes.h"

#include <nlohmann/json.hpp>

namespace dyad::api {
namespace {

StatusOr<Json> handle_list_routes(RequestContext&, const std::string&);

constexpr auto index_routes = std::to_array<Route>({{"GET", "/v1/routes", handle_list_routes}});

std::vector<std::span<const Route>> list_route_tables() {
  return {
      index_routes,
      get_array_routes(),
      get_drive_routes(),
      get_volume_routes(),
      get_host_routes(),
      get_access_routes(),
      get_console_routes(),
      get_maintenance_routes(),
      get_telemetry_routes(),
      get_upgrade_routes(),
      get_deletion_routes(),
      get_host_group_routes(),
      get_certificate_routes(),
      get_audit_routes(),
      get_snapshot_routes(),
      get_export_routes(),
      get_import_routes(),
      get_declaration_routes(),
  };
}

StatusOr<Json> handle_list_routes(RequestContext&, const std::string&) {
  Json documents = Json::array();
  for (const std::span<const Route> routes : list_route_tables()) {
    for (const Route& route : routes) {
      documents.push_back({{"method", route.method}, {"path", route.path_pattern}});
    }
  }
  return Json{{"routes", std::move(documents)}};
}

// Returns the segment that "*" matches, which is empty if `pattern` has none.
std::optional<std::string> match_path(std::string_view pattern, std::string_view path) {
  const size_t start = std::min(pattern.find('*'), pattern.size());
  if (!path.starts_with(pattern.substr(0, start))) {
    return std::nullopt;
  }
  pattern.remove_prefix(start);
  path.remove_prefix(start);
  const std::string name(pattern.empty() ? "" : path.substr(0, path.find('/')));
  const bool is_match = path.substr(name.size()) == pattern.substr(pattern.empty() ? 0 : 1);
  return is_match ? std::optional(name) : std::nullopt;
}

}  // namespace

std::optional<RouteMatch> find_route(const Request& request) {
  for (const std::span<const Route> routes : list_route_tables()) {
    for (const Route& route : routes) {
      std::optional<std::string> name = match_path(route.path_pattern, request.path);
      if (name && route.method == request.method) {
        return RouteMatch{.route = &route, .name = *std::move(name)};
      }
    }
  }
  return std::nullopt;
}

}  // namespace dyad::api
