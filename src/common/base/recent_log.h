#pragma once

#include <string>
#include <vector>

namespace dyad {

// Returns the last 1,000 lines that the default sink of common/base/log.h wrote, oldest first.
std::vector<std::string> get_recent_log_lines();

}  // namespace dyad
