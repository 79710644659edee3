#pragma once

#include "lab/scenario/host_launcher.h"
#include "lab/scenario/thread_load_monitor.h"
#include "lab/scenario/timeline.h"

namespace dyad::scenario {

using ProgressSink = absl::FunctionRef<void(std::string_view message)>;

struct Recording {
  Timeline timeline;
  HistoryPaths histories;
  std::optional<double> cpu_pressure_percent;  // During the steps.
  std::optional<ThreadLoad> proxy_load;        // The same.
  // Set if the array was nearly full, so that the later cycles need a new one.
  std::optional<uint64_t> next_cycle_index;
};

struct PlayerOptions {
  std::string output_directory;
  uint64_t seed = 0;
  uint64_t first_cycle_index = 0;  // Earlier cycles of the top-level repeats are skipped.
  ProgressSink report_progress;
};

// On a running array: prefills the volumes, plays the steps under load, and reads everything back.
// It stops at the first step that fails. `recording` then covers the run up to that point.
Status play_scenario(const Scenario& scenario, const lab::LabArray& array,
                     const PlayerOptions& options, Recording& recording);

}  // namespace dyad::scenario
