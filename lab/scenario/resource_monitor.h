// Records in the background what the nodes and the disk do, and the controllers' interruptions.
#pragma once

#include <thread>

#include "lab/array/lab_array.h"
#include "lab/scenario/timeline.h"

namespace dyad::scenario {

class ResourceMonitor {
 public:
  ResourceMonitor(const lab::LabArray& array, lab::StatusReader reader);

  // Stops it, and moves the recordings to `timeline`.
  void finish(Timeline& timeline);

 private:
  void sample_usage(const lab::LabArray& array, const std::stop_token& stop_token);
  void poll_interruptions(const std::stop_token& stop_token);

  lab::StatusReader reader_;
  // Each belongs to its thread until that has ended.
  std::vector<UsageSample> usage_samples_;
  std::map<std::string, InterruptionSample> interruptions_;  // By ID.
  std::jthread usage_thread_;
  std::jthread interruption_thread_;  // A query can block for a second, so it has its own thread.
};

}  // namespace dyad::scenario
