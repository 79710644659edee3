// Faults that are injected from outside the firmware.
#pragma once

#include "lab/array/lab_array.h"
#include "lab/link_proxy/proxy_config.h"

namespace dyad::lab {

enum class FaultKind : uint8_t {
  kill,
  pause,
  resume,
  restart,
  replace,
  cut,
  limit,
  heal,
  power_loss,
  battery_failure,
  overwrite_cache,
  copy_drives,
  swap_drives,
  fail_drive,
  hang_drive,
  slow_drive,
  repair_drive,
  corrupt_drive,
  remove_drive,
  insert_drive,
};
constexpr auto fault_names = std::to_array<std::string_view>({"kill",
                                                              "pause",
                                                              "resume",
                                                              "restart",
                                                              "replace",
                                                              "cut",
                                                              "limit",
                                                              "heal",
                                                              "power-loss",
                                                              "battery-failure",
                                                              "overwrite-cache",
                                                              "copy-drives",
                                                              "swap-drives",
                                                              "fail-drive",
                                                              "hang-drive",
                                                              "slow-drive",
                                                              "repair-drive",
                                                              "corrupt-drive",
                                                              "remove-drive",
                                                              "insert-drive"});

struct Fault {
  FaultKind kind = FaultKind::heal;
  std::vector<Node> nodes;   // Empty for the faults of a link or a drive.
  uint32_t drive_index = 0;  // For the faults of a drive.
  std::string link_name;     // For cut.
  link_proxy::LimitRequest limit;
  std::string firmware_path;  // For replace. The default is the array's factory image.

  bool has_drive_target() const { return kind >= FaultKind::fail_drive; }
  // Returns whether it ends the processes that run on its nodes.
  bool ends_boot() const {
    return !nodes.empty() && kind != FaultKind::pause && kind != FaultKind::resume;
  }
  // Returns whether its nodes stay unresponsive until a later fault.
  bool stops_nodes() const {
    return kind == FaultKind::kill || kind == FaultKind::pause || kind == FaultKind::power_loss ||
           kind == FaultKind::battery_failure || kind == FaultKind::swap_drives;
  }
  bool destroys_caches() const {
    return kind == FaultKind::replace || kind == FaultKind::battery_failure ||
           kind == FaultKind::overwrite_cache;
  }
};

// Without a battery, a power loss has the effect of a battery's failure.
FaultKind get_effective_kind(FaultKind kind, const ArrayOptions& options);

// `target` and `firmware_path` are empty if they are not given. For limit, `target` has the
// settings too.
StatusOr<Fault> parse_fault(std::string_view name, std::string_view target,
                            const std::string& firmware_path);

// Returns once the fault is in effect, without waiting for the array to recover.
Status inject_fault(const LabArray& array, const Fault& fault);

}  // namespace dyad::lab
