#include "common/config/names.h"

#include <absl/strings/ascii.h>
#include <fnmatch.h>

#include <algorithm>

namespace dyad {
namespace {

bool is_name_character(char character) {
  return absl::ascii_isalnum(character) ||
         std::string_view("._-:").find(character) != std::string_view::npos;
}

// `type` is "nqn" or "iqn". `pattern` is a shell wildcard pattern.
Status validate_qualified_name(std::string_view type, std::string_view name, const char* pattern) {
  if (name.size() > max_qualified_name_length) {
    return make_input_error("invalid {}: its length of {} bytes exceeds the limit of {}", type,
                            name.size(), max_qualified_name_length);
  }
  if (!std::ranges::all_of(name, absl::ascii_isgraph) ||
      ::fnmatch(pattern, std::string(name).c_str(), 0) != 0) {
    return make_input_error(
        "invalid {0} '{1}': expected printable ASCII such as {0}.2024-01.com.example:db1", type,
        name);
  }
  return {};
}

}  // namespace

Status validate_name(std::string_view kind, std::string_view name) {
  if (name.empty() || name.size() > max_name_length) {
    return make_input_error("invalid {} name: its length is {} bytes, expected 1 to {}", kind,
                            name.size(), max_name_length);
  }
  if (!absl::ascii_isalnum(name.front()) || !std::ranges::all_of(name, is_name_character)) {
    return make_input_error(
        "invalid {} name '{}': expected ASCII letters, digits and \"._-:\", beginning with a "
        "letter or a digit",
        kind, name);
  }
  return {};
}

Status validate_nqn(std::string_view nqn) {
  return validate_qualified_name("nqn", nqn, "nqn.[0-9][0-9][0-9][0-9]-[01][0-9].?*");
}

Status validate_iqn(std::string_view iqn) {
  const bool is_identifier = iqn.starts_with("eui.") || iqn.starts_with("naa.");
  return validate_qualified_name(
      "iqn", iqn, is_identifier ? "???.?*" : "iqn.[0-9][0-9][0-9][0-9]-[01][0-9].?*");
}

bool is_same_iqn(std::string_view first, std::string_view second) {
  return !first.empty() &&
         std::ranges::equal(first, second, {}, absl::ascii_tolower, absl::ascii_tolower);
}

}  // namespace dyad
