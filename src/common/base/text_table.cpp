#include "common/base/text_table.h"

#include <fmt/core.h>

namespace dyad {

std::string format_table(const TextTable& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      const std::string cell = row[index].empty() ? "-" : row[index];
      text += index + 1 < row.size() ? fmt::format("{:{}}  ", cell, widths[index]) : cell + "\n";
    }
  }
  return text;
}

}  // namespace dyad
