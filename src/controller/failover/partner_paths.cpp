#include "controller/failover/partner_paths.h"

#include <algorithm>

namespace dyad {

RedirectedHosts PartnerPaths::update_hosts(const Inputs& inputs) {
  if (inputs.session_report != nullptr) {
    adopt_report(*inputs.session_report, inputs.is_restart_pending);
  }
  // An isolated controller cannot learn that a host has logged in at the partner again.
  if (inputs.is_isolated && !inputs.has_session && inputs.live_boot_id != 0) {
    std::set<HostId> host_ids = host_ids_;
    host_ids.insert(reconnecting_host_ids_.begin(), reconnecting_host_ids_.end());
    return {.unavailable_host_ids = std::move(host_ids), .standby_host_ids = {}};
  }
  if (inputs.live_boot_id != boot_id_) {
    return {};
  }
  // Until the partner has evicted this controller, this one may still take over.
  const bool is_race_undecided = !inputs.has_session && !inputs.is_isolated &&
                                 std::ranges::any_of(inputs.state.volumes, [](const auto& entry) {
                                   return entry.second.record.has_partner();
                                 });
  return {.unavailable_host_ids = is_race_undecided ? std::set<HostId>() : host_ids_,
          .standby_host_ids = inputs.is_restart_pending ? host_ids_ : std::set<HostId>()};
}

void PartnerPaths::adopt_report(const wire::ControllerReport& report, bool is_restart_pending) {
  const std::set<HostId> known_host_ids = std::exchange(host_ids_, {});
  const bool is_same_boot = std::exchange(boot_id_, report.boot_id()) == report.boot_id();
  if (!is_same_boot) {
    reconnecting_host_ids_.insert(known_host_ids.begin(), known_host_ids.end());
  }
  for (const wire::HostPath& path : report.host_paths()) {
    // A host that relies on a drained controller keeps it until it accepts its new path.
    const bool is_premature = is_restart_pending && path.is_unconfirmed() &&
                              !(is_same_boot && known_host_ids.contains(path.host_id()));
    if (path.is_iscsi() && !path.is_silent() && !is_premature) {
      host_ids_.insert(path.host_id());
      reconnecting_host_ids_.erase(path.host_id());
    }
  }
}

}  // namespace dyad
