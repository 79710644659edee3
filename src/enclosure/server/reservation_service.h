#pragma once

#include <list>

#include "enclosure/server/deleted_volumes.h"
#include "enclosure/server/drive_preparer.h"
#include "enclosure/server/drive_service.h"
#include "enclosure/server/reclaimer.h"
#include "enclosure/server/transaction_plan.h"

namespace dyad::enclosure {

// Serializes transactions and table reads on the control reactor. A transaction has four steps:
//
//   1. Wait until the extents that it grants are zeroed, the drives record the deletions that
//      may have freed them, and the drives suit its DriveUse. Other requests overtake it
//      meanwhile.
//   2. Commit it to the store.
//   3. Revoke and drain the old epochs on every drive reactor.
//   4. Publish the generation, which makes the new epochs usable, and reply.
//
// From step 2 to step 4 no other request is answered, so no client learns of a new epoch while a
// command with the old one can still start.
class ReservationService {
 public:
  // A controller sends one transaction at a time, so a longer wait could delay its takeover.
  static constexpr Duration zeroing_timeout = 500ms;

  ReservationService(Reactor& reactor, Drives& drives, DriveScheduler& scheduler,
                     StateCommitter& committer, DriveService& drive_service);

  // Completes the removal of a DriveUse that the last run has left incomplete. `on_done` may run
  // inside this call.
  void revert_drives(Callback<void()> on_done);

  // Without a transaction, it is a read. If `on_done` gets OK, the durable table is the reply.
  void submit_request(const Connection& connection,
                      std::optional<ReservationTransaction> transaction,
                      Callback<void(const Status&)> on_done);

  // Completes the connection's request with kCancelled, unless it has reached step 2.
  void cancel_request(const Connection& connection);

 private:
  struct Request {
    const Connection* connection;
    std::optional<ReservationTransaction> transaction;
    TimePoint zeroing_deadline;
    Callback<void(const Status&)> on_done;
    std::shared_ptr<DrivePreparer::Progress> preparation =
        std::make_shared<DrivePreparer::Progress>();
  };

  void run_requests();
  // Returns false if the request must stay queued.
  bool try_request(Request& request);
  void execute_transaction(Request& request, TransactionPlan plan);
  void finish_transaction();
  ExtentSet get_unreserved_extents() const;
  void check_invariants() const;

  struct ActiveTransaction {
    TransactionPlan plan;
    bool had_drive_use = false;
    Callback<void(const Status&)> on_done;
  };

  Reactor& reactor_;
  Drives& drives_;
  StateCommitter& committer_;
  DriveService& drive_service_;
  std::list<Request> requests_;  // At most one for each connection.
  std::optional<ActiveTransaction> active_;
  std::unique_ptr<DeferredCall> run_call_;
  std::unique_ptr<Timer> deadline_timer_;
  Reclaimer reclaimer_;
  DeletionRecorder deletion_recorder_;
  DrivePreparer preparer_;
};

}  // namespace dyad::enclosure
