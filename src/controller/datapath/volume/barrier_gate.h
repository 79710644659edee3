// An owner's side of snapshots: it appends barriers, holds the writes after them, and tells when a
// version is stored (rule S11).
//
//   requested -> appended: no write starts -> committed -> released, abandoned or timed out
//
// Invariants:
// - A hold is confirmed only if its barrier is committed, and no write has started since that.
// - The version of a hold that ends in any other way is dropped, and is never reported.
#pragma once

#include "common/io/reactor.h"
#include "controller/datapath/backing_store/version_store.h"
#include "controller/datapath/cache/volume_log.h"

namespace dyad {

class BarrierGate {
 public:
  struct Callbacks {
    // Returns whether the log and its sinks can take one more record now.
    Callback<bool()> can_append;
    Callback<void()> on_append;
    Callback<void()> on_progress;  // It makes the shard poll the volume.
  };

  BarrierGate(Reactor& reactor, VersionStore& store, VolumeLog& log, Epoch epoch,
              Callbacks callbacks);

  // `on_committed` runs once, with an error if the hold ends first.
  void request_barrier(AttemptId attempt_id, Callback<void(Status)> on_committed);
  StatusOr<FrozenVersion> release_hold(AttemptId attempt_id);
  void abandon_hold(AttemptId attempt_id);
  void wait_for_version(VersionWait wait);
  // Ends every request. The epoch is over.
  void abandon_requests();

  // Call it after each assignment, and regularly.
  void follow_store();
  bool is_restoring() const { return is_restoring_; }
  bool is_holding_writes() const { return lacks_barrier_ || (hold_ && hold_->barrier_lsn != 0); }
  // Returns the LSN up to which destage should go first.
  Lsn get_urgent_lsn() const;
  // Call it after commits, and before new writes take the free space.
  void poll() {
    if (hold_ || lacks_barrier_ || !waits_.empty()) {
      continue_requests();
    }
  }
  // Returns whether something waits that has no event of its own.
  bool is_waiting() const {
    return lacks_barrier_ || (hold_ && hold_->barrier_lsn == 0) || !waits_.empty();
  }

 private:
  struct Hold {
    AttemptId attempt_id = 0;
    Callback<void(Status)> on_committed;  // Null once it has run.
    Lsn barrier_lsn = 0;
    VersionId frozen_id = 0;
  };

  void continue_requests();
  void continue_hold();
  // Returns the version that it has frozen, or nullopt if it must wait.
  StatusOr<std::optional<VersionId>> try_append_barrier();
  void end_hold(const Status& cause);
  Status make_error(std::string_view cause) const;

  VersionStore& store_;
  VolumeLog& log_;
  const Epoch epoch_;
  Callbacks callbacks_;
  const std::unique_ptr<Timer> hold_timer_;
  std::optional<Hold> hold_;
  std::vector<VersionWait> waits_;
  bool is_restoring_ = false;
  bool lacks_barrier_ = false;
};

}  // namespace dyad
