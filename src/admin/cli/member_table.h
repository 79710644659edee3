#pragma once

#include <initializer_list>
#include <string>

#include "admin/cli/array_session.h"
#include "common/base/text_table.h"

namespace dyad::cli {

struct MemberColumn {
  const char* heading;
  const char* key;
};

// Returns a table with one row for each element of `documents`.
inline std::string format_member_table(const Json& documents,
                                       std::initializer_list<MemberColumn> columns) {
  TextTable table(1 + documents.size());
  for (const auto& [heading, key] : columns) {
    table.front().emplace_back(heading);
    for (size_t index = 0; index < documents.size(); ++index) {
      table[1 + index].push_back(format_member(documents.at(index), key));
    }
  }
  return format_table(table);
}

}  // namespace dyad::cli
