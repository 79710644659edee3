#pragma once

#include <map>
#include <memory>
#include <vector>

#include "controller/frontend/common/handshake_set.h"
#include "controller/frontend/nvme/admin_queue.h"
#include "controller/frontend/nvme/handshake.h"
#include "controller/frontend/nvme/io_queue.h"

namespace dyad::nvme {

// Owns the connections of one I/O reactor. Every function but the constructor and the destructor
// runs there, and never inside a call from a connection.
class Worker {
 public:
  Worker(const FrontEndOptions& options, Router& router, size_t index)
      : context_(options, router, index) {}

  void update_catalog(std::shared_ptr<const CatalogIndex> catalog);

  void start_handshake(std::unique_ptr<Socket> socket, uint32_t port_index);
  void refuse_connect(ConnectRequest& request, const ConnectRefusal& refusal);
  void destroy_handshake(uint64_t handshake_id) { handshakes_.destroy_handshake(handshake_id); }

  void start_queue(std::unique_ptr<Socket> socket, const QueueIdentity& identity);
  void resume_queue(MovedQueue& moved);
  void send_relayed_replies(const QueueIdentity& identity, std::span<const RelayedReply> replies);
  void close_queues(AssociationId association_id, EndMode mode);
  void destroy_queue(const Queue& queue);

  void add_challenges(AssociationId association_id, const ChallengeSet& challenges);
  void update_proof(AssociationId association_id, const LivenessProof& proof);

 private:
  // The queues of one association that are on this worker.
  struct LocalQueues {
    std::unique_ptr<AdminQueue> admin_queue;
    std::vector<std::unique_ptr<IoQueue>> io_queues;
  };

  IoQueue& add_io_queue(std::unique_ptr<Socket> socket, const QueueIdentity& identity,
                        const LivenessProof& proof);
  LocalQueues* find_queues(AssociationId association_id);

  WorkerContext context_;
  std::shared_ptr<const CatalogIndex> catalog_;
  HandshakeSet<Handshake> handshakes_{max_handshake_count};
  std::map<AssociationId, LocalQueues> queues_;
};

}  // namespace dyad::nvme
