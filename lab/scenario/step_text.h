#pragma once

#include <fmt/format.h>

#include <span>
#include <string>

#include "common/format/drive_mask.h"

namespace dyad::scenario {

// Returns one line of the `steps` array of a generated scenario. `other_keys` begins with a comma.
inline std::string format_step(std::string_view action, std::string_view name = "",
                               std::string_view other_keys = "") {
  return fmt::format("    {{ do = \"{}\"{}{} }},\n", action,
                     name.empty() ? "" : fmt::format(", name = \"{}\"", name), other_keys);
}

// Returns the steps that rebuild the drives, whatever their faults, and take blank ones into use.
inline std::string format_drive_replacement(std::span<const uint64_t> drive_indexes,
                                            DriveMask removed_drives = {}) {
  std::string steps;
  for (const uint64_t index : drive_indexes) {
    steps += format_step(fmt::format("dyad drive fail {} --wait", index), "rebuild");
  }
  for (const uint64_t index : drive_indexes) {
    for (const std::string_view verb : {"repair-drive", "remove-drive", "insert-drive"}) {
      if (verb != "remove-drive" || !removed_drives[index]) {
        steps += format_step(fmt::format("{} {}", verb, index), "replace-drive");
      }
    }
    steps += format_step(fmt::format("dyad drive replace {} --wait", index), "replace-drive");
  }
  return steps;
}

}  // namespace dyad::scenario
