#pragma once

#include "common/protocol/obstacle.h"
#include "controller/control_plane/control_plane.h"
#include "controller/management/telemetry/event_log.h"

namespace dyad::telemetry {

// Records the start and the end of each warning of the status as an event. Both controllers see the
// same warnings, so during a mirror session only controller a records them.
class WarningTracker {
 public:
  explicit WarningTracker(EventLog& events) : events_(events) {}

  void note_warnings(const ArrayView& view, const upgrade::Obstacles& warnings);

 private:
  EventLog& events_;
  std::map<std::string, std::vector<std::string>> causes_by_code_;
};

}  // namespace dyad::telemetry
