// Finds the busiest thread of a process, to tell whether the link proxy limited a run.
#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "common/base/time.h"

namespace dyad::scenario {

// How a thread spent one interval. It slept for the rest.
struct ThreadLoad {
  static constexpr Duration interval = 500ms;

  std::string thread_name;
  double running_percent = 0;
  double waiting_percent = 0;  // For a CPU.

  double get_busy_percent() const { return running_percent + waiting_percent; }
  // A thread that limits a pipeline still sleeps at times (journal/decisions/lab-cpu-placement.md).
  bool is_saturated() const { return get_busy_percent() >= 70; }
};

// Samples the scheduler's statistics in the background, until it is destroyed.
class ThreadLoadMonitor {
 public:
  explicit ThreadLoadMonitor(pid_t pid);

  // Returns the busiest interval of any thread so far, or nullopt before the first one ends.
  std::optional<ThreadLoad> get_peak_load() const;

 private:
  void sample_threads(pid_t pid, const std::stop_token& stop_token);

  mutable std::mutex mutex_;
  std::condition_variable_any stop_condition_;
  std::optional<ThreadLoad> peak_load_;
  std::jthread thread_;
};

}  // namespace dyad::scenario
