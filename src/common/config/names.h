#pragma once

#include <string_view>

#include "common/base/status.h"

namespace dyad {

constexpr size_t max_name_length = 64;
// The limit of both an NVMe qualified name and an iSCSI name.
constexpr size_t max_qualified_name_length = 223;

// Accepts ASCII letters, digits and "._-:", beginning with a letter or a digit. `kind` is what
// has the name, such as "volume".
Status validate_name(std::string_view kind, std::string_view name);

// Accepts "nqn.YYYY-MM.<authority>", in printable ASCII.
Status validate_nqn(std::string_view nqn);

// Accepts "iqn.YYYY-MM.<authority>", "eui.<identifier>" and "naa.<identifier>".
Status validate_iqn(std::string_view iqn);
// iSCSI names are case-insensitive (RFC 3722). An empty name equals no other.
bool is_same_iqn(std::string_view first, std::string_view second);

}  // namespace dyad
