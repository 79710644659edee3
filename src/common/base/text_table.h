#pragma once

#include <string>
#include <vector>

namespace dyad {

// The first row is the header. Every row has the same number of cells.
using TextTable = std::vector<std::vector<std::string>>;

// Aligns the columns, and shows an empty cell as "-".
std::string format_table(const TextTable& rows);

}  // namespace dyad
