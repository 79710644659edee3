#pragma once

#include <string_view>

namespace dyad {

// Returns this build's version, such as "1.0.0".
std::string_view get_firmware_version();

}  // namespace dyad
