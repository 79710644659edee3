#include "controller/management/api/warnings.h"

#include "controller/management/api/health.h"

namespace dyad::api {

upgrade::Obstacles find_warnings(const ArrayView& view) {
  upgrade::Obstacles warnings;
  for (const Slot slot : all_slots) {
    const wire::ControllerReport& report = get_live_report(view, slot);
    if (report.stalled_volume_count() > 0) {
      warnings.push_back({"destage_stalled",
                          fmt::format("Controller {} cannot destage {} volume(s).", to_string(slot),
                                      report.stalled_volume_count()),
                          "Find the failing drive or record in its log and the enclosure's."});
    }
    // In any other state the diagnosis explains the missing paths.
    const auto host_names = list_dependent_hosts(view, slot);
    if (view.state == RedundancyState::redundant && !host_names.empty()) {
      warnings.push_back({"host_paths_not_redundant",
                          fmt::format("{} host(s), such as '{}', have paths only to controller {}.",
                                      host_names.size(), host_names.front(), to_string(slot)),
                          "Connect the paths that 'dyad host paths' shows as disconnected."});
    }
  }
  return warnings;
}

}  // namespace dyad::api
