#pragma once

#include "common/protocol/enclosure_protocol.h"
#include "enclosure/server/cache_registry.h"
#include "enclosure/server/storage.h"

namespace dyad::enclosure {

struct MarkerUpdate {
  CommandHeader command;
  DriveStatus status = DriveStatus::ok;  // The result.
};
using MarkerBatch = std::vector<MarkerUpdate>;

// Owns the durable state on the control reactor, and changes it by group commit.
//
// - One commit is in flight. Each update is built from the result of the previous commit, so no
//   marker update with an old epoch follows the transaction that raised the epoch.
// - A failed commit is retried until it succeeds. Its outcome is unknown until then, and a reply
//   that assumed either outcome could be contradicted after a restart.
class StateCommitter {
 public:
  StateCommitter(Reactor& reactor, ReservationStore& store, StoredState state);

  const StoredState& get_durable_state() const { return state_; }
  // Every commit includes the registry's changes.
  CacheRegistry& get_cache_registry() { return cache_registry_; }

  // `transaction` is valid for the durable state, and no other transaction is pending.
  void commit_transaction(ReservationTransaction transaction, Callback<void()> on_durable);
  void commit_markers(MarkerBatch batch, Callback<void(MarkerBatch)> on_durable);
  void commit_pending_changes(Callback<void()> on_durable);

 private:
  struct MarkerRequest {
    MarkerBatch batch;
    Callback<void(MarkerBatch)> on_durable;
  };

  void start_commit();
  DriveStatus add_marker(const CommandHeader& command, StateUpdate& update) const;
  void add_transaction(ReservationTransaction transaction, StateUpdate& update) const;
  void submit_update();
  void finish_commit(const Status& status);

  Reactor& reactor_;
  ReservationStore& store_;
  StoredState state_;
  CacheRegistry cache_registry_;

  std::optional<ReservationTransaction> next_transaction_;
  std::vector<MarkerRequest> next_markers_;
  std::vector<Callback<void()>> next_callbacks_;

  std::shared_ptr<StateUpdate> update_;  // In flight.
  std::vector<Callback<void()>> callbacks_;
  bool is_retrying_ = false;

  std::unique_ptr<DeferredCall> start_call_;
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace dyad::enclosure
