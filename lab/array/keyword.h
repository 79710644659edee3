#pragma once

#include <algorithm>
#include <span>
#include <string>

#include "common/base/status.h"

namespace dyad::lab {

// Returns the enumerator whose value is the index of `text` in `names`. `kind` names it in errors.
template <typename Enum>
StatusOr<Enum> parse_keyword(std::string_view kind, std::string_view text,
                             std::span<const std::string_view> names) {
  if (const auto match = std::ranges::find(names, text); match != names.end()) {
    return static_cast<Enum>(match - names.begin());
  }
  std::string expected;
  for (const std::string_view name : names) {
    expected.append(expected.empty() ? "" : ", ").append(name);
  }
  return text.empty()
             ? make_input_error("missing {}: expected one of {}", kind, expected)
             : make_input_error("unknown {} '{}': expected one of {}", kind, text, expected);
}

}  // namespace dyad::lab
