// A session in the full feature phase. session.cpp has its numbering, pings and text requests,
// session_tasks.cpp its commands and their data, task_management.cpp its aborts and logout, and
// session_move.cpp its move to another worker.
//
// Invariants:
// - The nexus ends before the host can see the connection close and retry elsewhere.
// - An abort or a logout is answered only when the volume layer has returned every aborted task.
// - Every task is in the list of its phase, and the session is destroyed only when it has none.
#pragma once

#include <absl/functional/function_ref.h>

#include "controller/frontend/common/arrival_tracker.h"
#include "controller/frontend/common/split_memory_account.h"
#include "controller/frontend/common/transfer_shares.h"
#include "controller/frontend/iscsi/connection.h"

namespace dyad::iscsi {

class Session final : public Connection, private scsi::Nexus::Transport {
 public:
  // Sends the last login response.
  Session(WorkerContext& context, SessionRequest& request,
          const std::shared_ptr<SessionState>& state);
  Session(WorkerContext& context, MovedSession& moved);

  // Adopts the catalog of the WorkerContext.
  void update_catalog();
  void continue_logout();  // See Router::release_units.

 private:
  using Phase = Task::Phase;

  enum class RejectReason : uint8_t { protocol_error = 0x04, not_supported = 0x05 };
  enum class ManagementResponse : uint8_t {
    complete = 0,
    no_such_task = 1,
    no_such_lun = 2,
    not_supported = 5,
    rejected = 255,
  };

  Session(WorkerContext& context, std::unique_ptr<Socket> socket,
          std::shared_ptr<SessionState> state, const Conversation& conversation,
          scsi::LogicalUnits units);

  size_t on_receive(Bytes input) override;
  void on_drain() override;
  void handle_pdu(const Pdu& pdu) override;
  void on_stop() override;
  std::string describe_peer() const override;
  void complete_task(scsi::Task& task, const scsi::Outcome& outcome) override;
  void send_challenges(const ChallengeSet& challenges) override;
  void on_proof_timeout() override;

  // Returns false if the request must be ignored. Otherwise it needs one free_window_entry.
  bool accept_cmd_sn(const RequestHeader& header);
  void free_window_entry(const RequestHeader& header) {
    conversation_.max_cmd_sn += header.is_immediate() ? 0 : 1;
  }
  // Both fill in the sequence numbers. Only the second advances StatSN.
  void send_pdu(ResponseHeader header, Bytes data = {});
  void send_status(const ResponseHeader& header, Bytes data = {});
  void send_reject(const RequestHeader& header, RejectReason reason);
  uint32_t allocate_transfer_tag() { return conversation_.transfer_tag_count++ % reserved_tag; }
  void handle_nop_out(const Pdu& pdu);
  void request_ping();
  bool is_ping_deferred() const { return deferred_ping_timer_->is_pending(); }
  void send_ping();
  Duration get_ping_interval() const;
  bool is_silent(TimePoint now) const;
  void check_liveness();
  void start_stall_timer();
  void check_stall();
  void check_isolation();
  void handle_text_request(const Pdu& pdu);
  void release_sent_output();
  void cancel_timers();
  void check_invariants() const;

  TaskList& get_tasks(Phase phase) { return tasks_[static_cast<size_t>(phase)]; }
  Task& create_task(const RequestHeader& header);
  void leave_phase(Task& task);
  void set_phase(Task& task, Phase phase);
  void handle_command(const Pdu& pdu, uint64_t access_generation);
  // Returns false if the session has no room for the task.
  bool try_charge_task(const Task& task, uint32_t charge_bytes);
  void start_task(Task& task, Bytes immediate_data);
  void start_waiting_tasks(bool is_limited);
  // Moves the tasks of volumes that have got a limit since the tasks arrived to its budgets.
  void apply_new_limits();
  void move_to_limited_budgets(Task& task);
  void start_transfer(Task& task);
  void acquire_buffers(Task& task);
  void request_data_or_execute(Task& task);
  void send_r2t(Task& task);
  void handle_data_out(const Pdu& pdu);
  void send_task_response(Task& task, const scsi::Outcome& outcome);
  void send_data_in(const ResponseHeader& response, Bytes data);
  void destroy_task(Task& task);

  void handle_task_management(const RequestHeader& header);
  ManagementResponse abort_referenced_task(const RequestHeader& header);
  // Returns whether any task was selected.
  bool abort_tasks(absl::FunctionRef<bool(const Task&)> is_selected);
  void start_reset(const RequestHeader& header, bool is_target_reset);
  void complete_reset(const Task& task, const scsi::Outcome& outcome);
  void defer_management_response(const RequestHeader& header, ManagementResponse response);
  void handle_logout(const RequestHeader& header);
  void send_deferred_responses();

  bool can_pause_for_move();
  void move_if_requested();
  void end_move_pause();
  void detach_for_move(size_t worker_index);

  const std::shared_ptr<SessionState> state_;
  Conversation conversation_;
  TimePoint receive_time_;
  ArrivalTracker arrivals_{context_.reactor, *context_.options.catalog_source, max_queue_depth};
  std::string unsent_text_;

  scsi::Nexus nexus_;
  std::array<TaskList, 6> tasks_;  // By phase, oldest first.
  size_t task_count_ = 0;
  size_t aborted_task_count_ = 0;
  bool awaits_unit_release_ = false;
  std::vector<ResponseHeader> deferred_responses_;  // They wait for the aborted tasks.

  std::unique_ptr<DeferredCall> on_memory_granted_;
  SplitMemoryAccount command_account_;
  SplitMemoryAccount transfer_account_;
  TransferShares transfer_shares_;

  bool needs_current_paths_ = context_.catalog->catalog->needs_current_paths;
  std::unique_ptr<Timer> deferred_ping_timer_;
  std::unique_ptr<Timer> liveness_timer_;
  std::unique_ptr<Timer> stall_timer_;
  uint32_t stalled_check_count_ = 0;
  std::unique_ptr<Timer> isolation_timer_;  // Pending while the controller is isolated.

  std::unique_ptr<Timer> move_timer_ = context_.reactor.create_timer([this] { end_move_pause(); });
  bool is_paused_for_move_ = false;
  bool is_detaching_ = false;
};

}  // namespace dyad::iscsi
