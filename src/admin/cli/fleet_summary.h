// What `dyad fleet status` and `dyad fleet console` both read from an array's status.
#pragma once

#include <string>

#include "common/protocol/management.h"

namespace dyad::cli {

// Returns the most severe problem of a reachable array, or an empty string.
std::string find_problem(const api::Json& status);
// Returns null for an unreachable array, and for releases before 2.0.0, which send no pool.
api::Json get_pool_member(const api::Json& status, const char* key);

}  // namespace dyad::cli
