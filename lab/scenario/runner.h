#pragma once

#include "lab/scenario/player.h"
#include "lab/scenario/report.h"

namespace dyad::scenario {

struct RunOptions {
  std::string parent_directory;  // The run's files go to a new directory in it.
  uint64_t seed = 0;
  // Otherwise cache and drive files are always removed, and all other files if the run passes.
  bool keeps_files = false;
  // Sanitizers and emulators are too slow for the pause limits.
  bool checks_pause_limits = true;
  bool allows_substitute_firmware = true;
  // For the history check. The default is a quarter of the physical memory.
  std::optional<uint64_t> check_memory_bytes;
  std::string time_series_path;  // Optional.
};

// Starts an array, plays the scenario, stops the array and checks every promise. An error means
// that the run could not start or was cancelled; a broken promise is a failure in the report.
StatusOr<Report> run_scenario(const Scenario& scenario, const RunOptions& options,
                              ProgressSink report_progress);

}  // namespace dyad::scenario
