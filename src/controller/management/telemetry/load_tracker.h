// The smoothed loads from which partitions are placed and balanced. It has no I/O.
#pragma once

#include "common/protocol/array_config.pb.h"
#include "common/protocol/controller_report.pb.h"
#include "controller/management/telemetry/measurements.h"

namespace dyad::telemetry {

class LoadTracker {
 public:
  explicit LoadTracker(TimePoint start_time) : sample_time_(start_time) {}

  // `work` is that since the last call, and `busy_times` are the threads' totals.
  void add_sample(const wire::ArrayConfig& config, const VolumeWork& work,
                  const std::vector<Duration>& busy_times, TimePoint now);
  void add_figures(wire::StoreReport& report) const;

 private:
  TimePoint sample_time_;
  std::vector<Duration> busy_times_;
  // Fractions of one core.
  std::vector<double> thread_loads_;
  std::vector<double> partition_loads_;
};

}  // namespace dyad::telemetry
