#include "controller/management/telemetry/path_loss_tracker.h"

namespace dyad::telemetry {

void PathLossTracker::note_partner_report(const wire::ControllerReport& report) {
  partner_host_ids_.clear();
  for (const wire::HostPath& path : report.host_paths()) {
    partner_host_ids_.push_back(path.host_id());
  }
}

void PathLossTracker::note_view(const ArrayView& view, TimePoint now) {
  if (!view.controllers[to_index(get_partner(view.local_slot))].online) {
    pathless_host_ids_.insert(partner_host_ids_.begin(), partner_host_ids_.end());
    partner_host_ids_.clear();
    partner_offline_time_ = now;
  } else if (now - partner_offline_time_ >= reconnect_timeout) {
    pathless_host_ids_.clear();
  }
  for (const ControllerView& controller : view.controllers) {
    if (controller.online) {
      for (const wire::HostPath& path : controller.report.host_paths()) {
        pathless_host_ids_.erase(path.host_id());
      }
    }
  }
}

}  // namespace dyad::telemetry
