#pragma once

#include <span>

#include "common/protocol/management.h"
#include "controller/management/api/request_context.h"

namespace dyad::api {

// docs/openapi.yaml describes every route. roles.cpp decides which tokens may use it.
struct Route {
  std::string_view method;
  // "*" matches one path segment, which the handler receives as `name`.
  std::string_view path_pattern;
  // Exactly one handler is set. The second is for a reply that is not JSON.
  StatusOr<Json> (*handle)(RequestContext& context, const std::string& name) = nullptr;
  StatusOr<Response> (*handle_raw)(RequestContext& context, const std::string& name) = nullptr;
  bool is_public = false;  // It needs no token.
  bool is_logged = true;   // If false, only its failures are. A GET never is.
};

struct RouteMatch {
  const Route* route = nullptr;
  std::string name;
};

std::optional<RouteMatch> find_route(const Request& request);

// The tables that find_route searches.
std::span<const Route> get_array_routes();
std::span<const Route> get_drive_routes();   // Status and controllers.
std::span<const Route> get_access_routes();  // Tokens.
std::span<const Route> get_audit_routes();
std::span<const Route> get_certificate_routes();
std::span<const Route> get_maintenance_routes();  // Shutdown and volume recovery.
std::span<const Route> get_volume_routes();
std::span<const Route> get_deletion_routes();
std::span<const Route> get_snapshot_routes();
std::span<const Route> get_export_routes();
std::span<const Route> get_import_routes();
std::span<const Route> get_host_routes();
std::span<const Route> get_host_group_routes();
std::span<const Route> get_declaration_routes();
std::span<const Route> get_console_routes();
std::span<const Route> get_telemetry_routes();
std::span<const Route> get_upgrade_routes();

}  // namespace dyad::api
