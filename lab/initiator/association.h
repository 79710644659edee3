#pragma once

#include "common/io/task.h"
#include "lab/initiator/queue_pair.h"

namespace dyad::host {

// Keeps an association with one portal: it connects, sends keep-alives, times commands out, and
// after any failure closes every connection and starts again.
//
// A coroutine here that meets a failure is never resumed, and is destroyed at the next attempt.
class Association {
 public:
  Association(Reactor& reactor, const InitiatorOptions& options, Endpoint portal,
              std::string_view subsystem_nqn);
  virtual ~Association() = default;

  const Endpoint& get_portal() const { return portal_; }
  const Status& get_last_error() const { return last_error_; }
  uint64_t get_protocol_error_count() const { return protocol_error_count_; }

  // Until the controller answers a new Keep Alive, I/O that has had no answer for a quarter of
  // io_timeout ends the association. Requires a connected controller.
  void suspect_controller();

 protected:
  // Runs once the controller is enabled.
  virtual Task<> use_controller() = 0;
  // Runs after the connections have closed, and before their I/O commands are cancelled.
  virtual void handle_failure() {}
  // Runs after they are cancelled, so that requests are retried oldest first.
  virtual void retry_unsent_requests() {}

  // Adds an I/O queue. Queue 0 is the admin queue.
  Task<> connect_queue(uint16_t entry_count);
  QueuePair& get_queue(size_t queue_id) const { return *queues_[queue_id]; }
  uint32_t get_max_entry_count() const { return max_entry_count_; }

  Task<nvme::Completion> try_admin_command(nvme::Command command, MutableBytes data = {});
  // Returns the command's result, and fails the association if the command fails.
  Task<uint64_t> run_admin_command(nvme::Command command, MutableBytes data = {});
  void send_keep_alive(QueuePair::OnCompletion on_completion = [](const nvme::Completion&) {});
  // For a controller with TBKAS: sends no Keep Alive while other commands complete.
  void enable_traffic_based_keep_alive() { is_keep_alive_traffic_based_ = true; }
  void fail(const Status& cause);
  void disconnect();

  const InitiatorOptions& options_;

 private:
  Task<> run_attempt();
  Task<> wait_until_ready(Duration timeout);
  Task<uint64_t> access_property(nvme::PropertyCommand command) {
    return run_admin_command(std::bit_cast<nvme::Command>(command));
  }
  void tick();
  // Returns whether a command or a connection attempt has timed out.
  bool advance_ages(Duration elapsed);
  void schedule_keep_alive();
  void send_due_keep_alive();
  // Returns whether it ended the association.
  bool fail_if_silent();

  Reactor& reactor_;
  const Endpoint portal_;
  nvme::ConnectData connect_data_;
  std::unique_ptr<Timer> reconnect_timer_;
  std::unique_ptr<Timer> tick_timer_;
  std::vector<std::unique_ptr<QueuePair>> queues_;
  std::optional<Task<>> attempt_;
  uint32_t max_entry_count_ = 0;
  TimePoint keep_alive_time_ = TimePoint::max();
  bool is_keep_alive_traffic_based_ = false;
  std::optional<Duration> keep_alive_age_;  // Of the oldest unanswered periodic Keep Alive.
  std::optional<Duration> initialization_age_;
  bool is_suspect_ = false;
  Callback<void()> on_next_tick_;
  Status last_error_;
  uint64_t protocol_error_count_ = 0;
};

template <typename T>
MutableBytes view_output(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

}  // namespace dyad::host
