// Decides which role each route of the management API requires.
#pragma once

#include "common/config/access_edits.h"

namespace dyad::api {

// `path_pattern` is that of a Route. A route that roles.cpp does not list requires Role::admin.
Role get_required_role(std::string_view method, std::string_view path_pattern);

// Fails with kPermissionDenied if the role of `token` is below `required_role`. `action` is the
// subject of the message.
Status check_role(const wire::TokenConfig& token, Role required_role, std::string_view action);

// The routes that add mappings can also change the access of existing ones, which needs
// Role::admin.
Status check_mapping_changes(const wire::TokenConfig& token, const wire::ArrayConfig& before,
                             const wire::ArrayConfig& after);

}  // namespace dyad::api
