// What a format level needs from an array's machines. The firmware decides it from its view. A
// client decides it from the status, for firmware or an image that the array cannot check.
#pragma once

#include <cstdint>
#include <optional>

#include "common/protocol/obstacle.h"

namespace dyad::upgrade {

// The codes of the obstacles that the package step removes. Firmware before release 2.0.0 has the
// second one whether or not that step was taken.
constexpr const char* outdated_package_code = "package_outdated";
constexpr const char* unconfirmed_package_code = "package_unconfirmed";
constexpr const char* low_drive_space_code = "drive_space_low";

struct ArrayFacts {
  uint32_t format_level = 0;
  uint64_t cache_bytes = 0;
  std::optional<uint64_t> free_bytes;  // Of the drives' file system, if they are files.
  bool has_enclosure_protocol_1 = false;
  // See list_outdated_nodes. Firmware before release 2.0.0 cannot tell.
  std::optional<std::vector<std::string>> outdated_nodes;
};

// Returns what prevents a rise to `level`.
Obstacles check_level_requirements(const ArrayFacts& facts, uint32_t level);

}  // namespace dyad::upgrade
