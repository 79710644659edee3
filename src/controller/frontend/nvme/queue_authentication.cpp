// A queue of a host that has a secret executes no other command until the host has proved it.
#include "controller/frontend/nvme/authenticator.h"
#include "controller/frontend/nvme/queue.h"

namespace dyad::nvme {
namespace {

Credentials find_credentials(const Catalog& catalog, const Association& association) {
  Credentials credentials{.host_nqn = association.host_nqn, .subsystem_nqn = catalog.nqn};
  if (const CatalogHost* host = catalog.find_host(association.host_nqn)) {
    credentials.host_secret = host->dhchap_host_secret;
    credentials.controller_secret = host->dhchap_controller_secret;
  }
  return credentials;
}

// Returns the queue to close after one has joined `host_queues`, or null.
Queue* find_excess_queue(const WorkerContext& context, const std::list<Queue*>& host_queues) {
  const size_t worker_count = context.options.io_reactors.size();
  if (host_queues.size() * worker_count > max_unauthenticated_queue_count_per_host) {
    return host_queues.front();
  }
  if (context.unauthenticated_queue_count * worker_count <= max_unauthenticated_queue_count) {
    return nullptr;
  }
  // Of equal lists, the new queue's is the last choice, so that it is not itself closed.
  return std::ranges::max_element(context.unauthenticated_queues, {},
                                  [&](const auto& entry) {
                                    return std::pair(entry.second.size(),
                                                     &entry.second != &host_queues);
                                  })
      ->second.front();
}

}  // namespace

void Queue::begin_authentication() {
  if (find_credentials(get_catalog(), *association_).host_secret.empty()) {
    return;
  }
  std::list<Queue*>& queues = context_.unauthenticated_queues[association_->host_id];
  unauthenticated_position_ = queues.insert(queues.end(), this);
  ++context_.unauthenticated_queue_count;
  if (Queue* excess_queue = find_excess_queue(context_, queues)) {
    excess_queue->leave_unauthenticated_queues();
    excess_queue->fail(
        fmt::format("more than {} queues of this host, or {} of all hosts, have not authenticated",
                    max_unauthenticated_queue_count_per_host, max_unauthenticated_queue_count));
  }
  if (association_->is_discovery) {
    return;
  }
  awaits_authentication_ = true;
  authentication_timer_ = context_.reactor.create_timer([this] {
    if (awaits_authentication_ && is_open()) {
      fail(fmt::format("not authenticated within {} ms", to_milliseconds(handshake_timeout)));
    }
  });
  authentication_timer_->start(handshake_timeout);
}

void Queue::leave_unauthenticated_queues() {
  if (unauthenticated_position_) {
    const auto entry = context_.unauthenticated_queues.find(association_->host_id);
    entry->second.erase(*unauthenticated_position_);
    if (entry->second.empty()) {
      context_.unauthenticated_queues.erase(entry);
    }
    --context_.unauthenticated_queue_count;
    unauthenticated_position_.reset();
  }
}

Reply Queue::execute_authentication(const Command& command, MutableBytes buffer) {
  if (command.cdw10 != dhchap_security_protocol || buffer.empty() ||
      command.cdw11 != buffer.size()) {
    return {.status = CommandStatus::invalid_field};
  }
  if (authenticator_ == nullptr) {
    authenticator_ = std::make_unique<Authenticator>(
        [this](MutableBytes output) { context_.reactor.fill_random(output); });
  }
  if (command.get_fabrics_type() == authentication_receive) {
    const std::string message = authenticator_->take_message();
    return message.empty() ? Reply{.status = CommandStatus::command_sequence_error}
                           : reply_with_data(view_bytes(message), buffer);
  }
  if (!authenticator_->get_failure().empty()) {
    return {.status = CommandStatus::command_sequence_error};
  }
  authenticator_->receive_message(buffer, find_credentials(get_catalog(), *association_));
  if (awaits_authentication_ && authenticator_->is_authenticated()) {
    if (is_admin_queue() || association_->claim_io_queue(qid_, context_.reactor.get_time())) {
      awaits_authentication_ = false;
      leave_unauthenticated_queues();
    } else {
      fail("another queue with this qid authenticated first");
    }
  }
  if (const std::string_view failure = authenticator_->get_failure(); !failure.empty()) {
    context_.log_host_error(describe_peer(), fmt::format("authentication failed: {}", failure));
    close_after(linger_timeout);  // The host first fetches the failure message.
  }
  return {};
}

}  // namespace dyad::nvme
