#pragma once

#include <set>

#include "common/base/time.h"
#include "controller/control_plane/control_plane.h"

namespace dyad::telemetry {

// Remembers the hosts whose last path ended with the partner. A single view cannot tell them from
// hosts that are switched off.
class PathLossTracker {
 public:
  // A host that stays away for this long after the partner's return counts as switched off.
  static constexpr Duration reconnect_timeout = 10min;

  // Takes a report from the mirror session, which has the partner's host paths.
  void note_partner_report(const wire::ControllerReport& report);
  void note_view(const ArrayView& view, TimePoint now);

  const std::set<HostId>& get_pathless_hosts() const { return pathless_host_ids_; }

 private:
  std::vector<HostId> partner_host_ids_;  // One for each path in its last report.
  std::set<HostId> pathless_host_ids_;
  TimePoint partner_offline_time_;  // The latest time at which it was offline.
};

}  // namespace dyad::telemetry
