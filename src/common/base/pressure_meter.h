#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/time.h"

namespace dyad {

// Measures the share of time in which some task of this machine waited for a resource, from
// Linux's pressure stall information.
class PressureMeter {
 public:
  // `resources` are files of /proc/pressure: "cpu", "io" or "memory". Their shares are added.
  explicit PressureMeter(std::initializer_list<std::string> resources);

  // Returns the percentage since the previous call or the construction, or nothing if the kernel
  // does not report it.
  std::optional<double> read_percentage();

 private:
  std::optional<Duration> read_stall_time() const;

  std::vector<std::string> resources_;
  TimePoint read_time_;
  std::optional<Duration> stall_time_;
};

}  // namespace dyad
