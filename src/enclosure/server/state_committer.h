#pragma once

#include "enclosure/server/cache_registry.h"
#include "enclosure/server/change_log.h"
#include "enclosure/server/drive_labels.h"
#include "enclosure/server/record_base_writer.h"
#include "enclosure/server/store_copies.h"
#include "enclosure/server/store_recovery.h"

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
// - At file version 2, a commit takes effect only once a label records its commit_count. Unless
//   the table has a redundant reservation, a marker is stored only with change counts that were
//   advanced after its request.
// - With a DriveUse, the copies on the drives replace that label. They are written together with
//   the store, so either can be one commit ahead after a crash. If they find no room, the labels
//   record the commit, so that no start takes an earlier copy for current. So they do for the
//   commit that removes the DriveUse.
// - The file version rises with the array's format level, and never falls. Labels have version 2
//   only once the store has, so a crash at any step leaves files that verify.
class StateCommitter {
 public:
  // At file version 2, the counts of changed drives are advanced and stored at least this often.
  static constexpr Duration refresh_interval = 1s;

  StateCommitter(Reactor& reactor, ReservationStore& store, Drives& drives,
                 DriveScheduler& scheduler, RecoveredState recovered);

  // `on_started` runs, possibly inside this call, once the state may be shown to clients.
  void start_run(Callback<void()> on_started);

  const StoredState& get_durable_state() const { return state_; }
  const ChangeLog& get_change_log() const { return change_log_; }
  const DriveLabels& get_labels() const { return labels_; }
  // Every commit includes the registry's changes.
  CacheRegistry& get_cache_registry() { return cache_registry_; }

  // `transaction` is valid for the durable state, and is the only pending one.
  void commit_transaction(ReservationTransaction transaction, Callback<void()> on_durable);
  void commit_markers(MarkerBatch batch, Callback<void(MarkerBatch)> on_durable);
  void commit_pending_changes(Callback<void()> on_durable = nullptr);

 private:
  struct MarkerRequest {
    MarkerBatch batch;
    Callback<void(MarkerBatch)> on_durable;
  };

  // Returns whether the store has version 2 once `reservations` are stored.
  bool requires_history(const std::map<VolumeId, Reservation>& reservations) const;
  // Returns for how many drives nothing may wait.
  uint32_t count_tolerated_drives() const;
  uint32_t count_tolerated_labels() const;
  void commit_first_updates(Callback<void()> on_started);
  void refresh_counters();

  void start_commit();
  DriveStatus add_marker(const CommandHeader& command, StateUpdate& update) const;
  void add_transaction(ReservationTransaction transaction, StateUpdate& update) const;
  void add_record_upkeep(StateUpdate& update);
  void add_history(StateUpdate& update) const;
  bool keeps_drive_use(const StateUpdate& update) const;
  void submit_update();
  void finish_copies(bool is_copied);
  void finish_part();
  void record_commit_in_labels();
  void retry_commit(const Status& error);
  void finish_commit();

  Reactor& reactor_;
  ReservationStore& store_;
  Drives& drives_;
  const bool supports_version_1_;
  const uint64_t run_id_;
  StoredState state_;
  ChangeLog change_log_{state_.table.generation};
  CacheRegistry cache_registry_;

  bool is_history_required_;  // New updates have version 2.
  DriveLabels labels_;
  bool is_refreshing_ = false;
  StoreCopies copies_;
  RecordBaseWriter base_writer_;
  bool is_store_stale_;  // It needs a snapshot.

  bool is_commit_requested_ = false;
  std::optional<ReservationTransaction> next_transaction_;
  std::vector<MarkerRequest> next_markers_;
  std::vector<Callback<void()>> next_callbacks_;

  std::shared_ptr<StateUpdate> update_;  // In flight.
  std::vector<Callback<void()>> callbacks_;
  uint32_t pending_part_count_ = 0;  // The store, and the copies.
  bool has_copies_ = false;          // Of the latest commit.
  bool is_retrying_ = false;

  std::unique_ptr<DeferredCall> start_call_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> refresh_timer_;
};

}  // namespace dyad::enclosure
