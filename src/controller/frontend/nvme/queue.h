// The transport of a connected queue: it gives each command its memory, moves its data and sends
// its completion. A subclass executes the commands.
//
// Invariants:
// - No input is processed after the association's keep-alive timer has expired.
// - When the queue stops for any reason, its association ends, unless it is an I/O queue that
//   has not authenticated. Such a queue has no effect on the association, and may share its qid.
//   A host that can be probed for liveness may also close an idle I/O queue by itself, as SPDK
//   does. Nor does a queue that has moved (queue_move.h) end it when its last command completes.
// - The queue is destroyed only after every request that it passed to execute_request is complete.
#pragma once

#include "common/base/intrusive_list.h"
#include "controller/frontend/common/arrival_tracker.h"
#include "controller/frontend/common/split_memory_account.h"
#include "controller/frontend/common/transfer_shares.h"
#include "controller/frontend/nvme/authenticator.h"
#include "controller/frontend/nvme/connection.h"
#include "controller/frontend/nvme/data_receiver.h"
#include "controller/frontend/nvme/fused_commands.h"
#include "controller/frontend/nvme/reply.h"
#include "controller/frontend/nvme/waiting_commands.h"

namespace dyad::nvme {

class Queue : public Connection {
 public:
  void answer_connect(const ConnectCommand& command);
  uint16_t get_qid() const { return qid_; }
  const QueueIdentity& get_identity() const { return identity_; }

  // See queue_move.h.
  void resume_after_move(const MovedQueue& moved);
  bool has_successor() const { return departure_ && departure_->has_successor; }
  bool is_successor_of(const QueueIdentity& identity) const;
  void send_relayed_replies(std::span<const RelayedReply> replies);

 protected:
  Queue(WorkerContext& context, std::unique_ptr<Socket> socket, QueueIdentity identity);

  // Decides whether a command whose data is not in its capsule may get memory and transfer data.
  virtual CommandStatus check_transfer(const Command& command) const = 0;
  // Returns whether a volume's limit can delay the command.
  virtual bool is_command_limited(const Command& /*command*/) const { return false; }
  // Answers a command that check_transfer has failed.
  virtual void reject_command(const Command& command, CommandStatus status) {
    send_completion(command.cid, {.status = status});
  }
  // Returns how many commands reject_command has yet to answer.
  virtual size_t get_rejected_command_count() const { return 0; }
  // Executes a command whose data has arrived. complete_request or release_request must follow.
  virtual void execute_request(Request& request) = 0;
  virtual const Catalog& get_catalog() const = 0;
  virtual LivenessProof get_proof() const { return association_->initial_proof; }

  void complete_request(Request& request, const Reply& reply);
  void release_request(Request& request);
  void send_completion(uint16_t cid, const Reply& reply) { send_reply(cid, reply, {}); }
  // Call it for a request that its volume delays, so that its memory delays no other volume.
  void move_to_limited_budget(Request& request);
  // Does that for the commands of volumes that have got a limit since the commands arrived.
  void apply_new_limits();

  void on_stop() override;
  // Closes the queue because its association's deadline has passed.
  void close_on_deadline();

  const QueueIdentity identity_;
  Association* const association_ = identity_.association.get();
  std::unique_ptr<FusedCommands> fused_commands_;  // Null until the first fused command.

 private:
  struct Departure {
    size_t worker_index = 0;
    std::unique_ptr<DeferredCall> relay_call;
    std::vector<RelayedReply> replies;
    bool has_successor = false;
  };

  size_t on_receive(Bytes input) override;
  void on_close(const Status& cause) override;
  void on_drain() override;
  size_t handle_pdu(const PduLayout& layout, Bytes input) override;
  void on_stream_destroyed() override;
  std::string describe_peer() const override;

  bool is_admin_queue() const { return qid_ == 0; }
  size_t count_commands() const {
    return requests_.size() + waiting_commands_.size() + limited_waiting_commands_.size() +
           get_rejected_command_count() + inherited_command_count_;
  }
  WaitingCommands& get_waiting_commands(bool is_limited) {
    return is_limited ? limited_waiting_commands_ : waiting_commands_;
  }
  void end_association(EndMode mode);
  void dispatch_request(Request& request);
  // The output may retain `data_owner` instead of copying `data`.
  void send_reply(uint16_t cid, const Reply& reply, Bytes data,
                  const std::shared_ptr<const void>& data_owner = nullptr);

  // In queue_move.cpp.
  bool can_move() const;
  void move_if_requested();
  void relay_reply(uint16_t cid, const Reply& reply, Bytes data);
  void relay_replies();

  // In queue_authentication.cpp.
  void begin_authentication();
  void leave_unauthenticated_queues();
  Reply execute_authentication(const Command& command, MutableBytes buffer);

  // Returns false if the command must be offered again.
  bool receive_command(const PduLayout& layout, Bytes input);
  void note_fused_arrival(const Command& command);
  bool try_charge_backlog(size_t byte_count);
  size_t receive_host_data(Bytes input);
  CommandStatus report_digest_error(const Command& command);
  Request& create_request(const Command& command, uint64_t access_generation, uint32_t data_bytes,
                          MemoryAccount& account);

  void enqueue_transfer(const Command& command);
  void start_transfer(const WaitingCommand& waiting, TimePoint now);
  void start_waiting_transfers(bool is_limited);
  Duration get_memory_wait_timeout() const;
  void expire_waiting_commands();
  void destroy_request(Request& request);

  void release_sent_output();
  void update_backpressure();
  void start_progress_timer();
  void check_transfer_progress();
  void destroy_if_finished();
  void check_invariants() const;

  const uint16_t qid_;
  const uint16_t last_sqhd_;
  const bool has_flow_control_;
  uint16_t sqhd_ = 1;  // Connect was the first entry.
  TimePoint receive_time_;
  ArrivalTracker arrivals_{context_.reactor, *context_.options.catalog_source, max_queue_depth};
  IntrusiveList<Request, Request::GetLinks> requests_;
  bool has_left_association_ = false;

  bool awaits_authentication_ = false;
  std::optional<std::list<Queue*>::iterator> unauthenticated_position_;
  std::unique_ptr<Authenticator> authenticator_;
  std::unique_ptr<Timer> authentication_timer_;

  std::unique_ptr<DeferredCall> on_memory_granted_;
  SplitMemoryAccount capsule_account_;
  SplitMemoryAccount transfer_account_;
  MemoryAccount backlog_account_;
  size_t backlog_charge_bytes_ = 0;  // Positive exactly while input is paused.
  WaitingCommands waiting_commands_;
  WaitingCommands limited_waiting_commands_;
  TransferShares transfer_shares_;
  std::unique_ptr<Timer> wait_timer_;

  DataReceiver receiver_;
  std::unique_ptr<Timer> progress_timer_;
  bool is_stalled_ = false;  // Data was due at the last progress check, and none has moved since.

  std::optional<Departure> departure_;
  size_t inherited_command_count_ = 0;  // Of the queue from which this one has the connection.
  size_t relayed_output_bytes_ = 0;     // An upper bound. That queue's budgets had admitted them.
};

}  // namespace dyad::nvme
