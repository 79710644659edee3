// A declaration as a TOML file. docs/configuration.md has the format.
#pragma once

#include "common/declaration/declaration.h"

namespace dyad {

std::string format_declaration(const Declaration& declaration);
// Returns a declaration that has passed validate_declaration. `path` names the file in errors.
StatusOr<Declaration> parse_declaration(std::string_view text, const std::string& path);

}  // namespace dyad
