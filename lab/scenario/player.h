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
};

struct PlayerOptions {
  std::string output_directory;
  uint64_t seed = 0;
  ProgressSink report_progress;
};

// On a running array: prefills the volumes, plays the steps under load, and reads everything back.
// It stops at the first step that fails. `recording` then covers the run up to that point.
Status play_scenario(const Scenario& scenario, const lab::LabArray& array,
                     const PlayerOptions& options, Recording& recording);

}  // namespace dyad::scenario
