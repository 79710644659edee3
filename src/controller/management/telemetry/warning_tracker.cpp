#include "controller/management/telemetry/warning_tracker.h"

#include <algorithm>

namespace dyad::telemetry {

void WarningTracker::note_warnings(const ArrayView& view, const upgrade::Obstacles& warnings) {
  auto previous_causes_by_code = std::exchange(causes_by_code_, {});
  for (const upgrade::Obstacle& warning : warnings) {
    causes_by_code_[warning.code].push_back(warning.cause);
  }
  // Firmware that sends no unix_time_us does not record warnings either.
  if (view.local_slot == Slot::b && view.mirror_connected &&
      view.controllers[to_index(Slot::a)].report.unix_time_us() != 0) {
    return;
  }
  for (const auto& [code, causes] : previous_causes_by_code) {
    if (!causes_by_code_.contains(code)) {
      events_.record_event(events_.make_event("warning", fmt::format("{} has ended", code)));
    }
  }
  for (const auto& [code, causes] : causes_by_code_) {
    const std::vector<std::string>& previous_causes = previous_causes_by_code[code];
    // The figures in a cause change while its warning lasts, so only a higher count is a start.
    for (const std::string& cause : causes) {
      if (causes.size() > previous_causes.size() &&
          std::ranges::count(previous_causes, cause) == 0) {
        events_.record_event(
            events_.make_event("warning", fmt::format("{}: {}", code, cause), /*is_warning=*/true));
      }
    }
  }
}

}  // namespace dyad::telemetry
