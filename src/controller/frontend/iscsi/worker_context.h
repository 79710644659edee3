#pragma once

#include "common/base/intrusive_list.h"
#include "controller/frontend/common/host_error_log.h"
#include "controller/frontend/common/memory_budget.h"
#include "controller/frontend/common/request_pool.h"
#include "controller/frontend/common/transfer_shares.h"
#include "controller/frontend/iscsi/login.h"
#include "controller/frontend/iscsi/target_limits.h"
#include "controller/frontend/scsi/nexus.h"

namespace dyad::iscsi {

// An adopted port keeps the identity that it has on the partner, and so its hosts' registrations.
constexpr uint32_t get_portal_group_tag(Slot local_slot, uint32_t port_index) {
  return port_index < first_adopted_port_index
             ? scsi::get_relative_port_id(local_slot, port_index)
             : scsi::get_relative_port_id(get_partner(local_slot),
                                          port_index - first_adopted_port_index);
}

// What a session shares with the control reactor.
struct SessionState : scsi::NexusState {
  // Constant once the session is admitted.
  LoginResult login;
  uint32_t port_index = 0;
  std::shared_ptr<ConnectionPlacement> placement;  // Only the control reactor records its moves.

  std::atomic<bool> is_silent = false;  // A NOP-In is overdue.
};

// A connection that moves between reactors with its last login request unanswered.
struct SessionRequest {
  std::unique_ptr<Socket> socket;
  uint32_t port_index = 0;
  LoginResult login;
  LoginResponse response;
};

// What a session has agreed with its host, and what it awaits from it.
struct Conversation {
  struct Ping {
    uint32_t transfer_tag = 0;
    TimePoint send_time;
  };

  SessionParameters parameters;
  uint32_t stat_sn = 0;
  uint32_t exp_cmd_sn = 0;
  uint32_t max_cmd_sn = 0;
  uint32_t transfer_tag_count = 0;
  LivenessProver prover;
  std::optional<Ping> ping;
  TimePoint ping_request_time;
};

// A session without tasks, on its way to another reactor.
struct MovedSession {
  std::unique_ptr<Socket> socket;
  std::shared_ptr<SessionState> state;
  Conversation conversation;
  scsi::LogicalUnits units;
  uint64_t access_generation = 0;  // Of the unread input.
};

struct Task : scsi::Task {
  enum class Phase : uint8_t {
    arrived,
    awaiting_memory,
    awaiting_limited_memory,
    awaiting_ping,
    awaiting_data,
    executing
  };

  // The session's part, which it resets for each command.
  struct Transfer {
    RequestHeader header;
    Phase phase = Phase::arrived;
    bool has_sequence_error = false;
    uint32_t received_bytes = 0;
    uint32_t r2t_count = 0;
    // Of the outstanding R2T.
    uint32_t transfer_tag = 0;
    uint32_t burst_end_offset = 0;
    uint32_t next_data_sn = 0;
    uint32_t command_charge_bytes = 0;
    uint32_t transfer_charge_bytes = 0;
    TransferCharge share;  // What the task counts in the session's TransferShares.
    Task* previous = nullptr;
    Task* next = nullptr;
  } transfer;

  struct GetLinks {
    Transfer& operator()(Task& task) const { return task.transfer; }
  };
};
static_assert(sizeof(Task) <= task_overhead_bytes);

using TaskList = IntrusiveList<Task, Task::GetLinks>;

// Carries a connection's messages to other reactors. Every effect happens in a later callback.
class Router {
 public:
  virtual ~Router() = default;

  virtual void route_login(size_t worker_index, std::unique_ptr<SessionRequest> request) = 0;
  virtual void destroy_handshake(size_t worker_index, uint64_t handshake_id) = 0;
  // Releases the SCSI RESERVEs of a session that has ended, and then continues its logout.
  virtual void release_units(const SessionState& session) = 0;
  // Both destroy the Session, which must have no task.
  virtual void destroy_session(const SessionState& session) = 0;
  virtual void move_session(size_t worker_index, std::unique_ptr<MovedSession> moved) = 0;
};

// What the connections on one reactor share.
struct WorkerContext {
  // Each budget, for the whole controller.
  static constexpr size_t budget_bytes = 64 * mib;

  // A session is a whole path, so it may use all of its host's share.
  MemoryLimits compute_limits() const {
    MemoryLimits limits = divide_budget(budget_bytes, options.io_reactors.size(),
                                        max_first_burst_bytes + task_overhead_bytes);
    limits.connection_bytes = limits.host_bytes;
    return limits;
  }

  const FrontEndOptions& options;
  Router& router;
  const size_t worker_index;
  Reactor& reactor = *options.io_reactors[worker_index];
  std::shared_ptr<const CatalogIndex> catalog;
  HostErrorLog error_log{reactor, "iscsi"};
  BufferPool buffers = BufferPool();
  RequestPool<Task> tasks;

  // Tasks and their immediate data. Beyond it, a command gets TASK SET FULL: input is never paused,
  // since the host takes a NOP-Out that stays unanswered for a failed path.
  MemoryBudget command_budget{compute_limits()};
  // Reads until their data is sent, and writes from their R2T on. Tasks wait for it.
  MemoryBudget transfer_budget{compute_limits()};
  // The same two for the tasks that a volume's limit can delay.
  MemoryBudget limited_command_budget{compute_limits()};
  MemoryBudget limited_transfer_budget{compute_limits()};
};

}  // namespace dyad::iscsi
