#pragma once

#include <string_view>

#include "common/protocol/management.h"

namespace dyad::api {

// As Json::parse, but in linear time. That searches an object for each new key, and copies its
// values whenever it grows. It returns a discarded value if `text` is invalid.
Json parse_document(std::string_view text);

}  // namespace dyad::api
