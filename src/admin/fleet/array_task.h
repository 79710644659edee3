// One array's part in a rollout. It does no I/O: it emits requests, and consumes their replies.
//
// Invariants:
// - At most one request is in flight.
// - Whether the operation has started is read from the array's image assignment, never assumed.
// - Every change names the revision that it was decided on, so a stale decision has no effect.
#pragma once

#include "admin/fleet/health_monitor.h"
#include "admin/fleet/inventory.h"

namespace dyad::fleet {

enum class ArrayState : uint8_t {
  checking,  // The first query or the first check has not been answered.
  blocked,
  pending,
  running,
  soaking,
  done,
  unchanged,  // There was nothing to do.
  regressed,
  failed,
  unreachable,
};
std::string_view get_state_name(ArrayState state);

class ArrayTask {
 public:
  ArrayTask(InventoryEntry entry, const RolloutOptions& options, Duration idle_poll_interval);

  const InventoryEntry& get_entry() const { return entry_; }
  ArrayState get_state() const { return state_; }
  // Returns the cause of the state, or what the array waits for.
  std::string describe_state() const;
  // Returns what would refuse the activation after the upgrade. It does not block the upgrade.
  std::string describe_later_obstacles() const;
  const std::optional<Snapshot>& get_snapshot() const { return snapshot_; }
  // Empty until the array is admitted, by this command or an earlier one.
  const std::optional<RolloutRecord>& get_record() const { return record_; }
  // Also finds the wave of an upgrade that has been reversed.
  std::optional<uint32_t> find_wave() const;
  Duration get_remaining_soak() const { return monitor_.get_remaining_soak(); }
  bool was_reversed_by_other_command() const { return was_reversed_; }
  // Whether the latest query has failed, in any state.
  bool has_query_failed() const { return !query_error_.ok(); }
  // Whether an array that is `done` has stopped answering, and the timeout for that has not
  // expired.
  bool is_answer_expected(Time now) const;
  // Whether the rollout should not end yet, because the array may soon become pending.
  bool is_recovery_expected(Time now) const;

  // Requires the state `pending`.
  void admit_to_wave(uint32_t wave, Time now);
  // Has no effect if the command may have reached the array.
  void cancel_admission();

  std::optional<RequestKind> get_request_in_flight() const { return request_in_flight_; }
  Time get_request_time() const { return request_time_; }
  // Returns the kind of request that is due, if none is in flight.
  std::optional<RequestKind> find_due_request(Time now) const;
  Request start_request(RequestKind kind, Time now);
  void handle_reply(Reply reply, Time now);

 private:
  RolloutRecord make_record(uint32_t wave, Time now) const;
  bool can_start() const;
  bool needs_first_check() const;
  bool has_unstored_milestone() const;
  Duration get_poll_interval() const;
  ArrayState compute_state() const;
  void handle_change_result(RequestKind kind, const Reply& reply);
  void handle_obstacles(const upgrade::Obstacles& obstacles);
  void handle_snapshot(Snapshot snapshot);
  void track_operation();
  void detect_reversal();

  InventoryEntry entry_;
  const RolloutOptions* options_;
  Duration idle_poll_interval_;
  HealthMonitor monitor_;
  ArrayState state_ = ArrayState::checking;

  std::optional<RequestKind> request_in_flight_;
  Time request_time_;
  Time reply_time_;
  std::optional<Snapshot> snapshot_;  // The latest one.
  std::string first_revision_;
  Status query_error_;
  Time outage_start_time_;  // Of the first of the latest run of failed queries.
  Time wait_start_time_;    // When the array became unreachable or blocked.

  std::optional<Time> check_time_;
  Duration recheck_interval_{};
  std::string obstacles_;
  upgrade::Obstacles later_obstacles_;  // Those of the latest check.
  uint32_t change_error_count_ = 0;     // Consecutive.
  Time retry_time_;

  std::optional<RolloutRecord> record_;
  Milestone stored_milestone_ = Milestone::started;
  bool may_have_started_ = false;  // The command was sent, and was not refused.
  bool has_started_ = false;
  bool was_reversed_ = false;
  std::string regression_;
  std::string failure_;
};

}  // namespace dyad::fleet
