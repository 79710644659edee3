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

void Worker::start_queue(ConnectRequest& request, const std::shared_ptr<Association>& association) {
  LocalQueues& queues = queues_[association->id];
  if (request.command.qid == 0) {
    queues.admin_queue = std::make_unique<AdminQueue>(context_, request, association, catalog_);
    queues.admin_queue->answer_connect(request.command);
  } else {
    queues.io_queues.push_back(std::make_unique<IoQueue>(context_, request, association, catalog_));
    queues.io_queues.back()->answer_connect(request.command);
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

void Worker::destroy_queue(AssociationId association_id, const Queue& queue) {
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
