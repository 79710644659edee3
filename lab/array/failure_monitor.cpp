#include "lab/array/failure_monitor.h"

namespace dyad::lab {

FailureMonitor::FailureMonitor(const ArrayLayout& layout) {
  for (const Slot slot : all_slots) {
    logs_.push_back({.slot = slot, .reader = LogReader(layout.get_log_path(to_node(slot)))});
  }
}

std::vector<std::string> FailureMonitor::read_new_failures() {
  constexpr std::string_view failure_marker = " error supervisor: ";
  std::vector<std::string> failures;
  for (ControllerLog& log : logs_) {
    for (std::string& line : log.reader.read_new_lines()) {
      if (const size_t index = line.find(failure_marker); index != std::string::npos) {
        failures.push_back(fmt::format("controller {}: {}, after: {}", to_string(log.slot),
                                       line.substr(index + failure_marker.size()),
                                       log.previous_line));
      } else if (line.find(" restarting: retrying the boot") != std::string::npos) {
        failures.push_back(fmt::format("controller {}: could not boot, after: {}",
                                       to_string(log.slot), log.previous_line));
      }
      // The frames of a stack trace end with "[ADDRESS]".
      if (line.find("[0x") == std::string::npos) {
        log.previous_line = std::move(line);
      }
    }
  }
  return failures;
}

}  // namespace dyad::lab
