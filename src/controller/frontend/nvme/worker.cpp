#include "controller/frontend/nvme/worker.h"

namespace dyad::nvme {

void Worker::update_catalog(std::shared_ptr<const CatalogIndex> catalog) {
  catalog_ = std::move(catalog);
  for (auto& [association_id, queues] : queues_) {
    if (queues.admin_queue) {
      queues.admin_queue->update_catalog(catalog_);
    }
    for (const auto& queue : queues.io_queues) {
      queue->update_catalog(catalog_);
    }
  }
}

void Worker::start_handshake(std::unique_ptr<Socket> socket, uint32_t port_index) {
  handshakes_.add_handshake(context_, std::move(socket), port_index);
}

void Worker::refuse_connect(ConnectRequest& request, const ConnectRefusal& refusal) {
  handshakes_.add_handshake(context_, std::move(request.socket), request.port_index)
      .resume_with_refusal(request, refusal);
}

void Worker::start_queue(std::unique_ptr<Socket> socket, const QueueIdentity& identity) {
  if (identity.connect_command.qid == 0) {
    std::unique_ptr<AdminQueue>& queue = queues_[identity.association->id].admin_queue;
    queue = std::make_unique<AdminQueue>(context_, std::move(socket), identity, catalog_);
    queue->answer_connect(identity.connect_command);
  } else {
    add_io_queue(std::move(socket), identity, identity.association->initial_proof)
        .answer_connect(identity.connect_command);
  }
}

void Worker::resume_queue(MovedQueue& moved) {
  add_io_queue(std::move(moved.socket), moved.identity, moved.proof).resume_after_move(moved);
}

IoQueue& Worker::add_io_queue(std::unique_ptr<Socket> socket, const QueueIdentity& identity,
                              const LivenessProof& proof) {
  return *queues_[identity.association->id].io_queues.emplace_back(
      std::make_unique<IoQueue>(context_, std::move(socket), identity, proof, catalog_));
}

void Worker::send_relayed_replies(const QueueIdentity& identity,
                                  std::span<const RelayedReply> replies) {
  if (LocalQueues* queues = find_queues(identity.association->id)) {
    for (const auto& queue : queues->io_queues) {
      if (queue->is_successor_of(identity)) {
        queue->send_relayed_replies(replies);
      }
    }
  }
}

void Worker::close_queues(AssociationId association_id, EndMode mode) {
  LocalQueues* queues = find_queues(association_id);
  if (queues == nullptr) {
    return;
  }
  for (const auto& queue : queues->io_queues) {
    queue->close();
  }
  if (queues->admin_queue && mode == EndMode::orderly) {
    queues->admin_queue->close_after(linger_timeout);
  } else if (queues->admin_queue) {
    queues->admin_queue->close();
  }
}

void Worker::destroy_queue(const Queue& queue) {
  const AssociationId association_id = queue.get_identity().association->id;
  LocalQueues& queues = queues_.at(association_id);
  if (queue.get_qid() == 0) {
    queues.admin_queue.reset();
  } else {
    std::erase_if(queues.io_queues, [&](const auto& io_queue) { return io_queue.get() == &queue; });
  }
  if (!queues.admin_queue && queues.io_queues.empty()) {
    queues_.erase(association_id);
  }
}

void Worker::add_challenges(AssociationId association_id, const ChallengeSet& challenges) {
  if (LocalQueues* queues = find_queues(association_id); queues != nullptr && queues->admin_queue) {
    queues->admin_queue->add_challenges(challenges);
  }
}

void Worker::update_proof(AssociationId association_id, const LivenessProof& proof) {
  if (LocalQueues* queues = find_queues(association_id)) {
    for (const auto& queue : queues->io_queues) {
      queue->update_proof(proof);
    }
  }
}

Worker::LocalQueues* Worker::find_queues(AssociationId association_id) {
  const auto queues = queues_.find(association_id);
  return queues == queues_.end() ? nullptr : &queues->second;
}

}  // namespace dyad::nvme
