// The work on snapshots that no command waits for: schedules, restores that have begun, expiry, and
// storing the retention clock.
//
// It keeps no state that matters. Each step checks in its transaction that it is still due, so both
// controllers may try one, and it takes effect once. In a mirror session, b lets a go first.
#pragma once

#include "controller/failover/retention_clock.h"
#include "controller/failover/version_updates.h"

namespace dyad {

class SnapshotWorker {
 public:
  struct Services {
    Reactor& reactor;
    ControlPlane& control_plane;
    const StateStore& store;
    const RetentionClock& clock;
    VersionExchange& exchange;
    VersionUpdates& updates;
    std::function<bool()> should_yield;  // To the partner.
    std::function<std::optional<std::chrono::seconds>()> get_unix_time;
  };

  explicit SnapshotWorker(Services services);

  // Call it at each tick, and for each new state.
  void wake() { condition_.notify(); }

 private:
  const wire::ArrayConfig& get_config() const { return *services_.store.get_state().config; }
  bool is_due(uint64_t time_us) const;
  int64_t get_unix_time_ms() const { return services_.get_unix_time().value_or(0s) / 1ms; }

  std::vector<std::string> list_due_schedules() const;
  std::vector<std::string> list_due_restores() const;
  bool is_expiry_due() const;

  Task<> run_schedules();
  Task<> run_restores();
  Task<> finish_restore(std::string undo_name);
  Task<> run_expiry();
  Task<> run_early_expiry();
  Task<> run_maintenance();
  Task<Status> commit_mutation(ArrayMutation mutation);

  Services services_;
  std::set<std::string> running_undo_names_;
  Condition condition_{services_.reactor};
  TaskGroup tasks_{condition_};
};

}  // namespace dyad
