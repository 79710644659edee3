#include "controller/frontend/nvme/queue_move.h"

#include "controller/frontend/nvme/queue.h"

namespace dyad::nvme {

// A host that cannot be probed proves its liveness by the order of one queue's PDUs (RetryProver).
bool Queue::can_move() const {
  return is_open() && !departure_ && inherited_command_count_ == 0 && !awaits_authentication_ &&
         association_->can_prove_liveness && stream_->get_unsent_bytes() == 0 &&
         !receiver_.has_transfers() && waiting_commands_.empty() &&
         limited_waiting_commands_.empty() && backlog_charge_bytes_ == 0 &&
         (fused_commands_ == nullptr || fused_commands_->is_idle()) &&
         (authenticator_ == nullptr || authenticator_->is_idle());
}

void Queue::move_if_requested() {
  const std::optional<size_t> worker_index = identity_.placement->find_target();
  if (!worker_index || !can_move()) {
    return;
  }
  release_sent_output();
  progress_timer_->cancel();
  departure_ = {.worker_index = *worker_index,
                .relay_call = context_.reactor.create_deferred_call([this] { relay_replies(); })};
  MovedQueue moved{.identity = identity_,
                   .sqhd = sqhd_,
                   .outstanding_command_count = count_commands(),
                   .access_generation = arrivals_.get_access_generation(),
                   .proof = get_proof()};
  stream_->detach([this, moved = std::move(moved)](std::unique_ptr<Socket> socket) mutable {
    moved.socket = std::move(socket);
    identity_.placement->record_move(departure_->worker_index);
    context_.router.move_queue(departure_->worker_index, std::move(moved));
    departure_->has_successor = true;
    relay_replies();
  });
}

void Queue::relay_reply(uint16_t cid, const Reply& reply, Bytes data) {
  departure_->replies.push_back({cid, reply, {data.begin(), data.end()}});
  departure_->relay_call->schedule();
}

void Queue::relay_replies() {
  if (!departure_->has_successor || !is_open()) {
    return;
  }
  if (!departure_->replies.empty()) {
    context_.router.relay_replies(departure_->worker_index, identity_,
                                  std::exchange(departure_->replies, {}));
  }
  if (count_commands() == 0) {
    has_left_association_ = true;
    close();
  }
}

void Queue::resume_after_move(const MovedQueue& moved) {
  sqhd_ = moved.sqhd;
  inherited_command_count_ = moved.outstanding_command_count;
  arrivals_.resume_after_move(moved.access_generation);
  if (association_->deadline.has_ended()) {
    close();
  }
}

bool Queue::is_successor_of(const QueueIdentity& identity) const {
  return identity_.placement == identity.placement && !departure_;
}

void Queue::send_relayed_replies(std::span<const RelayedReply> replies) {
  if (!is_open()) {
    return;
  }
  CHECK(replies.size() <= inherited_command_count_);
  inherited_command_count_ -= replies.size();
  const size_t earlier_bytes = stream_->get_unsent_bytes();
  for (const RelayedReply& relayed : replies) {
    send_reply(relayed.cid, relayed.reply, relayed.data);
  }
  relayed_output_bytes_ += stream_->get_unsent_bytes() - earlier_bytes;
  start_progress_timer();
}

}  // namespace dyad::nvme
