#pragma once

#include "enclosure/server/state_committer.h"

namespace dyad::enclosure {

// Makes the drives fit a transaction's DriveUse before it commits, on the control reactor. It
// formats those that the transaction replaces, and checks all that are in use if it raises their
// size or removes the DriveUse. A prepared drive is used only once such a transaction has
// committed.
class DrivePreparer {
 public:
  // One transaction's. It is shared, since a hung drive can outlast the transaction.
  struct Progress {
    DriveMask started_drives;
    DriveMask prepared_drives;
    Status error;
  };

  // `on_progress` runs after each drive's preparation.
  DrivePreparer(Reactor& reactor, Drives& drives, const StateCommitter& committer,
                Callback<void()> on_progress)
      : reactor_(reactor),
        drives_(drives),
        committer_(committer),
        on_progress_(std::move(on_progress)) {}

  // Returns the drives that `transaction` still waits for. Fails with kInvalidArgument if it breaks
  // a rule, or a drive does not fit.
  StatusOr<DriveMask> request_drives(const ReservationTransaction& transaction,
                                     const std::shared_ptr<Progress>& progress);

  // Call it once the durable state has no DriveUse (DriveChange::removes_use). `on_done` runs when
  // `drives` have answered, possibly inside this call.
  void remove_use(DriveMask drives, Callback<void()> on_done);
  // Until they have answered, a late write of a copy may still reach their unreserved space.
  DriveMask get_reverting_drives() const { return reverting_drives_; }

 private:
  void start_preparation(uint32_t drive_index, const DriveChange& change,
                         const std::shared_ptr<Progress>& progress);

  Reactor& reactor_;
  Drives& drives_;
  const StateCommitter& committer_;
  Callback<void()> on_progress_;
  DriveMask busy_drives_;
  DriveMask reverting_drives_;
  Callback<void()> on_use_removed_;
};

}  // namespace dyad::enclosure
