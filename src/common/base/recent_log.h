#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace dyad {

// Returns the last 1,000 lines that the default sink of common/base/log.h wrote, oldest first.
std::vector<std::string> get_recent_log_lines();

// Returns how many lines standard error has refused. get_recent_log_lines includes them.
uint64_t get_dropped_log_line_count();

}  // namespace dyad
