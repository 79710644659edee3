#pragma once

#include <optional>

#include "common/base/time.h"

namespace dyad::scenario {

// Measures the machine's CPU pressure, which helps to tell CPU starvation from a stall of the
// array.
class CpuPressureMeter {
 public:
  CpuPressureMeter();

  // Returns the percentage of the time since construction in which a runnable task waited for a
  // CPU, or nullopt if the kernel has no pressure stall information.
  std::optional<double> read_percentage() const;

 private:
  TimePoint start_time_;
  std::optional<Duration> initial_stall_time_;
};

}  // namespace dyad::scenario
