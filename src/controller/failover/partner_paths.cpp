#include "controller/failover/partner_paths.h"

#include <algorithm>

namespace dyad {
namespace {

// open-iscsi tries to log in again every 2 s.
constexpr Duration host_reconnect_timeout = 5s;

}  // namespace

std::set<HostId> select_live_iscsi_hosts(
    const wire::ControllerReport& report,
    absl::FunctionRef<bool(const wire::HostPath&)> is_excluded) {
  std::set<HostId> host_ids;
  for (const wire::HostPath& path : report.host_paths()) {
    if (path.is_iscsi() && !path.is_silent() && !is_excluded(path)) {
      host_ids.insert(path.host_id());
    }
  }
  return host_ids;
}

RedirectedHosts PartnerPaths::update_hosts(const Inputs& inputs) {
  if (inputs.session_report != nullptr) {
    adopt_report(*inputs.session_report, inputs);
  } else if (inputs.mailbox_report != nullptr && inputs.mailbox_report->has_iscsi_hosts()) {
    const auto& host_ids = inputs.mailbox_report->iscsi_hosts().host_ids();
    adopt_hosts(*inputs.mailbox_report, {host_ids.begin(), host_ids.end()}, inputs.now);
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

void PartnerPaths::adopt_report(const wire::ControllerReport& report, const Inputs& inputs) {
  const bool is_same_boot = boot_id_ == report.boot_id();
  // A host that relies on a drained controller keeps it until it accepts its new path.
  const auto is_premature = [&](const wire::HostPath& path) {
    return inputs.is_restart_pending && path.is_unconfirmed() &&
           !(is_same_boot && host_ids_.contains(path.host_id()));
  };
  adopt_hosts(report, select_live_iscsi_hosts(report, is_premature), inputs.now);
}

void PartnerPaths::adopt_hosts(const wire::ControllerReport& report, std::set<HostId> host_ids,
                               TimePoint now) {
  if (std::exchange(boot_id_, report.boot_id()) != report.boot_id()) {
    reconnecting_host_ids_.insert(host_ids_.begin(), host_ids_.end());
    serving_time_.reset();
  }
  if (report.serving() && !serving_time_) {
    serving_time_ = now;
  }
  if (serving_time_ && now - *serving_time_ >= host_reconnect_timeout) {
    reconnecting_host_ids_.clear();
  }
  host_ids_ = std::move(host_ids);
  std::erase_if(reconnecting_host_ids_, [this](HostId id) { return host_ids_.contains(id); });
}

}  // namespace dyad
