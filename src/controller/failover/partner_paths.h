// Tracks which iSCSI hosts the partner can serve. Only those may get NOT READY from this
// controller, since it is an I/O error for a host with no other path.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "common/protocol/controller_report.pb.h"
#include "controller/failover/array_state.h"
#include "controller/frontend/common/catalog.h"

namespace dyad {

// Returns the hosts that have an iSCSI session in `report` that is neither silent nor excluded.
std::set<HostId> select_live_iscsi_hosts(
    const wire::ControllerReport& report,
    absl::FunctionRef<bool(const wire::HostPath&)> is_excluded);

class PartnerPaths {
 public:
  struct Inputs {
    const ArrayState& state;
    TimePoint now;
    BootId live_boot_id = 0;  // 0: the partner is down.
    const wire::ControllerReport* session_report = nullptr;
    const wire::ControllerReport* mailbox_report = nullptr;  // Set while the mirror link is down.
    bool has_session = false;
    bool is_isolated = false;
    bool is_restart_pending = false;
  };

  RedirectedHosts update_hosts(const Inputs& inputs);

 private:
  void adopt_report(const wire::ControllerReport& report, const Inputs& inputs);
  void adopt_hosts(const wire::ControllerReport& report, std::set<HostId> host_ids, TimePoint now);

  // From the last report that named hosts.
  BootId boot_id_ = 0;
  std::set<HostId> host_ids_;
  // The hosts whose path ended with an earlier boot of the partner, and is not reported again yet.
  std::set<HostId> reconnecting_host_ids_;
  std::optional<TimePoint> serving_time_;  // When boot_id_ was first reported as serving.
};

}  // namespace dyad
