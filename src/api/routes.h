#pragma once

#include <span>

#include "api/request_context.h"
#include "wire/management.h"

namespace dyad::api {

struct Route {
  std::string_view method;
  // "*" matches one path segment, which the handler receives as `name`.
  std::string_view path_pattern;
  StatusOr<Json> (*handle)(RequestContext& context, const std::string& name);
};

// Status, volumes, hosts and controllers.
std::span<const Route> get_array_routes();
std::span<const Route> get_upgrade_routes();

}  // namespace dyad::api
