// Decides which role each route of the management API requires, and which changes are routine.
#pragma once

#include "common/config/access_edits.h"

namespace dyad::api {

// `path_pattern` is that of a Route. A route that roles.cpp does not list requires Role::admin.
Role get_required_role(std::string_view method, std::string_view path_pattern);

// Returns whether the audit log may evict the route's entries first. See common/config/audit_log.h.
bool is_routine_route(std::string_view method, std::string_view path_pattern);

// Fails with kPermissionDenied if the role of `token` is below `required_role`. `action` is the
// subject of the message.
Status check_role(const wire::TokenConfig& token, Role required_role, std::string_view action);

// A provisioner's routes can also change the access of an existing mapping, or erase a deleted
// volume to make room for a new one. Both need Role::admin.
Status check_side_effects(const wire::TokenConfig& token, const wire::ArrayConfig& before,
                          const wire::ArrayConfig& after);

}  // namespace dyad::api
