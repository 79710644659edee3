#include "controller/datapath/volume/forwarder.h"

#include "common/base/check.h"

namespace dyad {
namespace {

TimePoint get_hold_deadline(const IoRequest& request, TimePoint now) {
  return std::max(request.progress.arrival_time + max_hold_duration, now + min_hold_duration);
}

bool is_retried(IoStatus status) {
  return status == IoStatus::busy || status == IoStatus::aborted ||
         status == IoStatus::proof_required;
}

uint64_t get_bulk_bytes(const IoRequest& request) {
  return contains_class(bulk_classes, get_class(request)) ? get_cost_bytes(request) : 0;
}

}  // namespace

bool Forwarder::can_forward(const IoRequest& request) const {
  return shard_.link != nullptr &&
         fits_forwarding_window(shard_, request.operation, requests_.get_used_count() + 1,
                                outstanding_bytes_ + get_transfer_bytes(request));
}

bool Forwarder::exceeds_bulk_window(const IoRequest& request) const {
  const uint64_t window_bytes = get_max_forwarded_bytes(shard_.options);
  const uint64_t reserve_bytes = round_down(window_bytes / 4, bulk_threshold_bytes);
  const uint64_t bulk_bytes = get_bulk_bytes(request);
  return bulk_bytes > 0 && reserve_bytes > 0 &&
         (outstanding_bulk_bytes_ + bulk_bytes > window_bytes - reserve_bytes ||
          requests_.get_used_count() >= max_forwarded_request_count * 3 / 4);
}

void Forwarder::forward_request(IoRequest& request) {
  const TimePoint now = shard_.reactor.get_time();
  const TimePoint deadline = request.deadline->load(std::memory_order_acquire);
  if (now >= deadline) {
    complete_request(request, IoStatus::aborted);
    return;
  }
  const bool is_extended = shard_.link->supports_shared_access();
  if (!is_extended && request.operation > IoOperation::zero) {
    complete_request(request, IoStatus::unsupported);
    return;
  }
  const uint32_t request_index = requests_.allocate();
  requests_[request_index] = &request;
  outstanding_bytes_ += get_transfer_bytes(request);
  outstanding_bulk_bytes_ += get_bulk_bytes(request);

  const ClockStamp& proof = request.proof[to_index(get_partner(shard_.options.access.slot))];
  const ForwardRequest message{
      .request_index = request_index,
      .volume_id = request.volume_id,
      .offset_bytes = request.offset_bytes,
      .length_bytes = request.length_bytes,
      .association_id = request.association_id,
      .host_id = request.host_id,
      .operation = static_cast<uint16_t>(request.operation),
      .can_prove_liveness = request.can_prove_liveness,
      .keep_alive_remaining_ns = static_cast<uint64_t>(
          (std::min(deadline, get_hold_deadline(request, now)) - now).count()),
      .proof = {.boot_id = proof.boot_id, .time_ns = proof.time.time_since_epoch().count()}};
  const Bytes payload(request.data, get_input_bytes(request.operation, request.length_bytes));
  const ExtendedForwardRequest extended{message, request.initiator_port_id};
  if (shard_.link->supports_revocation()) {
    shard_.link->send(MirrorMessage::forward_request,
                      RevocableForwardRequest{extended, request.access_generation}, payload);
  } else if (is_extended) {
    shard_.link->send(MirrorMessage::forward_request, extended, payload);
  } else {
    shard_.link->send(MirrorMessage::forward_request, message, payload);
  }
}

StatusOr<IoRequest*> Forwarder::receive_reply(Bytes body) {
  const auto reply = take_struct<ForwardReply>(body);
  if (!reply || reply->request_index >= requests_.size() ||
      requests_[reply->request_index] == nullptr ||
      reply->status > static_cast<uint32_t>(IoStatus::max)) {
    return make_input_error(
        "forward_reply is truncated, or has an unknown request_index or status");
  }
  IoRequest& request = *requests_[reply->request_index];
  const auto status = static_cast<IoStatus>(reply->status);
  if (status == IoStatus::miscompare) {
    request.miscompare_offset = take_struct<uint32_t>(body).value_or(0);
  }
  const uint64_t output_bytes = get_output_bytes(request.operation, request.length_bytes);
  if (body.size() != (status == IoStatus::ok ? output_bytes : 0)) {
    return make_input_error("forward_reply has {} data bytes for length_bytes={}", body.size(),
                            request.length_bytes);
  }
  remove_request(reply->request_index);
  // The request was valid here, so the last two mean that the partner's configuration differs.
  if (status == IoStatus::path_unavailable || status == IoStatus::no_such_volume ||
      status == IoStatus::out_of_range) {
    return &request;
  }
  std::copy_n(body.data(), body.size(), request.data);
  request.challenge = {.slot = get_partner(shard_.options.access.slot),
                       .stamp = {.boot_id = reply->challenge.boot_id,
                                 .time = TimePoint(Duration(reply->challenge.time_ns))}};
  request.progress.is_partly_written |=
      status == IoStatus::busy && get_class(request) == RequestClass::large_write;
  if (is_retried(status)) {
    // The retry also has to pass this controller's queue.
    shard_.seniority.remember_request(request, status);
  }
  if (status == IoStatus::aborted && try_extend_hold(request, shard_.reactor.get_time())) {
    return &request;
  }
  complete_request(request, status);
  return nullptr;
}

void Forwarder::abandon_requests() {
  for (uint32_t request_index = 0; request_index < requests_.size(); ++request_index) {
    if (requests_[request_index] != nullptr) {
      complete_request(remove_request(request_index), IoStatus::busy);
    }
  }
}

IoRequest& Forwarder::remove_request(uint32_t request_index) {
  IoRequest& request = *std::exchange(requests_[request_index], nullptr);
  requests_.release(request_index);
  outstanding_bytes_ -= get_transfer_bytes(request);
  outstanding_bulk_bytes_ -= get_bulk_bytes(request);
  DEBUG_ONLY(check_invariants());
  return request;
}

void Forwarder::check_invariants() const {
  DCHECK(requests_.get_used_count() > 0 || outstanding_bytes_ + outstanding_bulk_bytes_ == 0);
}

}  // namespace dyad
