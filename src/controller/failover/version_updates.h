// Runs the commands that need versions, and with them the group protocol of rule S11:
//
//   every owner holds and commits its barriers -> every owner releases and confirms -> one
//   transaction publishes
//
// An attempt that fails, or lasts for max_barrier_hold_duration, is abandoned and repeated. Nothing
// is stored before the transaction, so a requester that fails leaves only unpublished barriers.
#pragma once

#include "common/io/condition.h"
#include "controller/control_plane/version_source.h"
#include "controller/failover/state_store.h"
#include "controller/failover/version_exchange.h"

namespace dyad {

class VersionUpdates {
 public:
  VersionUpdates(Reactor& reactor, ControlPlane& control_plane, const StateStore& store,
                 VersionExchange& exchange, const EnclosureAccess& access);

  // See ControlPlane::update_versions.
  Task<Status> run_update(VersionUpdate update, TimePoint deadline);
  void start_update(VersionUpdate update, TimePoint deadline, Callback<void(Status)> on_done);

 private:
  // The requests of one step: for the partner, then for this controller. Either may have no volume.
  using Requests = std::array<wire::VersionRequest, 2>;
  using Replies = std::array<wire::VersionReply, 2>;

  Task<> report_update(VersionUpdate update, TimePoint deadline, Callback<void(Status)> on_done);
  Task<Status> meet_need(VersionSource& versions, TimePoint deadline);
  Task<StatusOr<VersionSource::Attempt>> run_attempt(Requests requests, AttemptId settled_id);
  StatusOr<Requests> split_by_owner(const VersionSource::Need& need) const;
  // Ends at the first failure, and with kDeadlineExceeded at `deadline`.
  Task<StatusOr<Replies>> run_step(Requests& requests, wire::VersionRequest::Step step,
                                   TimePoint deadline);
  AttemptId generate_attempt_id(AttemptId settled_id);

  Reactor& reactor_;
  ControlPlane& control_plane_;
  const StateStore& store_;
  VersionExchange& exchange_;
  const BootId boot_id_;
  AttemptId last_attempt_id_ = 0;
  Condition condition_{reactor_};
  TaskGroup tasks_{condition_};
};

}  // namespace dyad
