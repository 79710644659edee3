#pragma once

#include <list>
#include <map>

#include "controller/frontend/common/front_end.h"
#include "controller/frontend/common/host_error_log.h"
#include "controller/frontend/common/liveness.h"
#include "controller/frontend/common/request_pool.h"
#include "controller/frontend/nvme/association.h"
#include "controller/frontend/nvme/queue_move.h"
#include "controller/frontend/nvme/request.h"

namespace dyad::nvme {

// Carries a connection's messages to other reactors. Any reactor may call it. Every effect except
// the store to an association's deadline happens in a later callback.
class Router {
 public:
  virtual ~Router() = default;

  virtual void route_connect(size_t worker_index, std::unique_ptr<ConnectRequest> request) = 0;
  // Stops the association's commands at once, and then closes all its queues.
  virtual void end_association(Association& association, EndMode mode) = 0;
  virtual void send_challenges(const Association& association, const ChallengeSet& challenges) = 0;
  virtual void publish_proof(const Association& association, const LivenessProof& proof) = 0;

  virtual void move_queue(size_t worker_index, MovedQueue moved) = 0;
  virtual void relay_replies(size_t worker_index, const QueueIdentity& identity,
                             std::vector<RelayedReply> replies) = 0;

  virtual void destroy_handshake(size_t worker_index, uint64_t handshake_id) = 0;
  virtual void destroy_queue(size_t worker_index, const Queue& queue) = 0;
};

// What the connections on one reactor share.
class WorkerContext {
 public:
  WorkerContext(const FrontEndOptions& target_options, Router& target_router, size_t index);

  Request& acquire_request() { return requests_.acquire(); }
  void release_request(Request& request) {
    scratch_bytes_ -= get_scratch_charge(request, request.scratch.size());
    request.scratch.reset();
    requests_.release(request);
  }
  // Sets request.scratch, unless the worker's scratch buffers are at their limit.
  bool try_acquire_scratch(Request& request, size_t byte_count);

  void log_host_error(std::string_view source, std::string_view message) {
    error_log_.log_error(source, message);
  }

  const FrontEndOptions& options;
  Router& router;
  const size_t worker_index;
  Reactor& reactor;
  BufferPool buffers;

  // Commands that arrive whole. Their memory returns whatever their host does, so a connection can
  // wait for it with its input paused.
  MemoryBudget capsule_budget;
  // The input that those connections have already read. Beyond it, their commands are returned for
  // a retry.
  MemoryBudget backlog_budget;
  // Reads until their data is sent, and writes from their R2T on. This memory returns only if the
  // host cooperates and the connection's input keeps flowing.
  MemoryBudget io_transfer_budget;
  // The same for admin queues, so that a path probe never waits behind I/O.
  MemoryBudget admin_transfer_budget;
  // For the commands that a volume's limit can delay. The first also takes those that are held.
  MemoryBudget limited_capsule_budget;
  MemoryBudget limited_transfer_budget;

  std::map<HostId, std::list<Queue*>> unauthenticated_queues;  // Oldest first. No list is empty.
  size_t unauthenticated_queue_count = 0;

 private:
  // The scratch of a Compare is as long as its data, so its host's budgets already limit it.
  static size_t get_scratch_charge(const Request& request, size_t byte_count) {
    return byte_count == request.buffer.size() ? 0 : byte_count;
  }

  RequestPool<Request> requests_;
  size_t scratch_bytes_ = 0;
  HostErrorLog error_log_{reactor, "nvme"};
};

}  // namespace dyad::nvme
