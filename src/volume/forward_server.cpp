#include "volume/forward_server.h"

namespace dyad {

StatusOr<IoRequest*> ForwardServer::receive_request(Bytes body) {
  const auto message = take_struct<ForwardRequest>(body);
  if (!message) {
    return make_input_error("forward_request is truncated");
  }
  RETURN_IF_ERROR(validate_request(*message, body));

  const uint32_t local_index = requests_.allocate();
  ForwardedRequest& request = requests_[local_index];
  request.server = this;
  request.local_index = local_index;
  request.partner_index = message->request_index;
  const Duration remaining(
      std::min<uint64_t>(message->keep_alive_remaining_ns, max_hold_duration.count()));
  request.session_deadline.store(shard_.reactor.get_time() + remaining, std::memory_order_relaxed);

  request.operation = static_cast<IoOperation>(message->operation);
  request.volume_id = message->volume_id;
  request.offset_bytes = message->offset_bytes;
  request.length_bytes = message->length_bytes;
  request.buffer = buffers_.acquire(get_transfer_bytes(request));
  request.data = request.buffer.data();
  std::copy_n(body.data(), body.size(), request.data);
  request.host_id = message->host_id;
  request.association_id = message->association_id;
  request.deadline = &request.session_deadline;
  request.can_prove_liveness = message->can_prove_liveness != 0;
  request.proof[to_index(shard_.options.access.slot)] = {
      .boot_id = message->proof.boot_id, .time = TimePoint(Duration(message->proof.time_ns))};
  request.origin = &shard_.reactor;
  request.on_complete = [](IoRequest& completed) {
    auto& forwarded = static_cast<ForwardedRequest&>(completed);
    forwarded.server->send_reply(forwarded);
  };

  ++outstanding_count_;
  outstanding_bytes_ += get_transfer_bytes(request);
  return &request;
}

Status ForwardServer::validate_request(const ForwardRequest& message, Bytes data) const {
  const auto operation = static_cast<IoOperation>(message.operation);
  const uint64_t max_length_bytes =
      operation == IoOperation::zero
          ? uint64_t{UINT32_MAX} * page_bytes
          : std::min<uint64_t>(shard_.options.transfer_limit_bytes,
                               get_max_forwarded_bytes(shard_.options) - outstanding_bytes_);
  if (message.operation > static_cast<uint16_t>(IoOperation::zero) || message.length_bytes == 0 ||
      message.length_bytes > max_length_bytes ||
      (message.offset_bytes | message.length_bytes) % sector_bytes != 0 ||
      data.size() != (operation == IoOperation::write ? message.length_bytes : 0) ||
      outstanding_count_ >= max_forwarded_request_count) {
    return make_input_error(
        "invalid forward_request: operation={} offset_bytes={} length_bytes={} "
        "outstanding_count={}",
        message.operation, message.offset_bytes, message.length_bytes, outstanding_count_);
  }
  return {};
}

void ForwardServer::send_reply(ForwardedRequest& request) {
  if (const auto partner_index = std::exchange(request.partner_index, std::nullopt)) {
    const ClockStamp& challenge = request.challenge.stamp;
    const ForwardReply reply{.request_index = *partner_index,
                             .status = static_cast<uint32_t>(request.status),
                             .challenge = {.boot_id = challenge.boot_id,
                                           .time_ns = challenge.time.time_since_epoch().count()}};
    const bool has_data = request.operation == IoOperation::read && request.status == IoStatus::ok;
    shard_.link->send(MirrorMessage::forward_reply, reply,
                      {request.data, has_data ? request.length_bytes : 0});
    --outstanding_count_;
    outstanding_bytes_ -= get_transfer_bytes(request);
  }
  request.buffer.reset();
  requests_.release(request.local_index);
}

void ForwardServer::abort_requests() {
  for (uint32_t index = 0; index < requests_.size(); ++index) {
    requests_[index].partner_index.reset();
    requests_[index].session_deadline.store(TimePoint::min(), std::memory_order_relaxed);
  }
  outstanding_count_ = 0;
  outstanding_bytes_ = 0;
}

}  // namespace dyad
