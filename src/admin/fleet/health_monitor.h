#pragma once

#include "admin/fleet/snapshot.h"

namespace dyad::fleet {

// Whether the array is redundant and idle, and runs the images that are assigned to it.
bool is_settled(const Snapshot& snapshot);

// Compares an array with its baseline, from the start of its operation to the end of its soak.
class HealthMonitor {
 public:
  explicit HealthMonitor(const RolloutOptions& options) : options_(&options) {}

  // Call it when this process sends the command, and so knows when the array finishes.
  void record_start(Time now) { sample_time_ = now; }
  // The pause limit is suspended until a fault has left the array's measurement window.
  void record_fault(Time now);
  // Advances `record`. Returns the description of a regression, or an empty string.
  std::string add_sample(const Snapshot& snapshot, Time now, RolloutRecord& record);

  Duration get_remaining_soak() const;
  // Whether the array has not been healthy for RolloutOptions::array_timeout.
  bool has_timed_out() const { return unhealthy_duration_ >= options_->array_timeout; }

 private:
  void advance_milestone(const Snapshot& snapshot, Time now, RolloutRecord& record);
  double get_pause_limit_ms(const Health& baseline) const;
  double get_latency_limit_ms(const Health& baseline) const;
  std::string find_regression(const Health& health, const Health& baseline, Time now) const;

  const RolloutOptions* options_;
  std::optional<Time> sample_time_;
  Time pause_limit_start_time_;
  uint64_t takeover_count_ = 0;
  Duration soaked_duration_{};
  Duration high_latency_duration_{};
  // These two restart from 0 when the condition ends.
  Duration unhealthy_duration_{};
  Duration path_loss_duration_{};
};

}  // namespace dyad::fleet
