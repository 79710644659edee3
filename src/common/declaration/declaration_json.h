// A declaration in the management API. The controllers never parse TOML.
#pragma once

#include "common/declaration/declaration.h"

namespace dyad {

std::string encode_declaration(const Declaration& declaration);
// Refuses an unknown member. An absent one has its default value.
StatusOr<Declaration> decode_declaration(std::string_view text);

}  // namespace dyad
