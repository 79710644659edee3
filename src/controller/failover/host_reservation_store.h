#pragma once

#include "controller/control_plane/control_plane.h"
#include "controller/datapath/assignment/volume_policy.h"
#include "controller/failover/revocation_tracker.h"

namespace dyad {

// Stores the owners' changes of host reservations in the configuration (safety rule 10), or at
// format level 4 in its records.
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
  // Calls `store_state` for each volume whose state changes.
  using StateStorer = absl::FunctionRef<void(int volume_index, const std::string& state)>;
  void apply_batch(const ArrayView& view, StateStorer store_state);
  Status edit_config(const ArrayView& view, wire::ArrayConfig& config);
  Status edit_records(const ArrayView& view, RecordEditor& records);
  void finish_transaction(const Status& status);

  ControlPlane& control_plane_;
  const RevocationTracker& revocations_;
  std::unique_ptr<Timer> pause_timer_;
  std::vector<ReservationChange> queued_;
  std::vector<Entry> batch_;
  bool uses_records_ = false;  // The last transaction found format level 4.
};

}  // namespace dyad
