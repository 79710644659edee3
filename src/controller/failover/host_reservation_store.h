#pragma once

#include "controller/control_plane/control_plane.h"
#include "controller/datapath/assignment/volume_policy.h"
#include "controller/failover/revocation_tracker.h"

namespace dyad {

// Stores the owners' changes of host reservations in the configuration (safety rule 10).
//
// All waiting changes share one transaction, and the next begins only after the partner has applied
// it. So hosts cannot advance the generation fast enough to starve the partner's transactions.
class HostReservationStore {
 public:
  HostReservationStore(Reactor& reactor, ControlPlane& control_plane,
                       const RevocationTracker& revocations);

  void enqueue_change(ReservationChange change);

  void check_invariants() const;

 private:
  struct Entry {
    ReservationChange change;
    IoStatus status = IoStatus::busy;
  };

  void start_transaction();
  Status apply_batch(const ArrayView& view, wire::ArrayConfig& config);
  void finish_transaction(const Status& status);

  ControlPlane& control_plane_;
  const RevocationTracker& revocations_;
  std::unique_ptr<Timer> pause_timer_;
  std::vector<ReservationChange> queued_;
  std::vector<Entry> batch_;
};

}  // namespace dyad
