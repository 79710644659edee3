#pragma once

#include "lab/array/array_layout.h"
#include "lab/array/log_reader.h"

namespace dyad::lab {

// Reports the crashes and hangs of controllers since its construction. A supervisor restarts a
// failed controller at once, so its log is the only record of the failure.
class FailureMonitor {
 public:
  explicit FailureMonitor(const ArrayLayout& layout);

  // Returns one description for each failure since the last call.
  std::vector<std::string> read_new_failures();

 private:
  struct ControllerLog {
    Slot slot;
    LogReader reader;
    std::string previous_line;
  };

  std::vector<ControllerLog> logs_;
};

}  // namespace dyad::lab
