#pragma once

#include <fmt/format.h>

#include <string>

namespace dyad::scenario {

// Returns one line of the `steps` array of a generated scenario. `other_keys` begins with a comma.
inline std::string format_step(std::string_view action, std::string_view name = "",
                               std::string_view other_keys = "") {
  return fmt::format("    {{ do = \"{}\"{}{} }},\n", action,
                     name.empty() ? "" : fmt::format(", name = \"{}\"", name), other_keys);
}

}  // namespace dyad::scenario
