// Faults that are injected from outside the firmware.
#pragma once

#include "lab/array/lab_array.h"

namespace dyad::lab {

enum class FaultKind : uint8_t { kill, pause, resume, restart, replace, cut, heal };
constexpr auto fault_names = std::to_array<std::string_view>(
    {"kill", "pause", "resume", "restart", "replace", "cut", "heal"});

struct Fault {
  FaultKind kind = FaultKind::heal;
  std::vector<Node> nodes;    // Empty for cut and heal.
  std::string link_name;      // For cut.
  std::string firmware_path;  // For replace. The default is the array's factory image.
};

// `target` and `firmware_path` are empty if they are not given.
StatusOr<Fault> parse_fault(std::string_view name, std::string_view target,
                            const std::string& firmware_path);

// Returns once the fault is in effect, without waiting for the array to recover.
Status inject_fault(const LabArray& array, const Fault& fault);

}  // namespace dyad::lab
