#include "controller/datapath/forwarding/forward_server.h"

#include "common/reservations/commands.h"

#include "common/base/check.h"
#include "controller/frontend/common/range_report.h"

namespace dyad {
namespace {

constexpr uint32_t partner_index_count =
    max_forwarded_request_count + extra_reservation_request_count;
constexpr size_t max_remembered_session_count = 16;
constexpr Duration max_prior_wait = 1min;

bool has_valid_range(const ForwardRequest& message, uint32_t transfer_limit_bytes) {
  const uint64_t offset_bytes = message.offset_bytes;
  const uint64_t length_bytes = message.length_bytes;
  const bool has_sectors = length_bytes > 0 && (offset_bytes | length_bytes) % sector_bytes == 0;
  switch (static_cast<IoOperation>(message.operation)) {
    case IoOperation::zero:
      return has_sectors && length_bytes <= uint64_t{UINT32_MAX} * page_bytes;
    case IoOperation::compare_and_write:
      return has_sectors && length_bytes <= page_bytes - offset_bytes % page_bytes;
    case IoOperation::change_reservations:
      return offset_bytes == 0 && length_bytes == sizeof(ReservationCommand);
    case IoOperation::report_reservations:
      return offset_bytes == 0 && length_bytes == max_encoded_reservations_bytes;
    case IoOperation::report_ranges:
      return length_bytes == range_report_bytes;
    default:
      return has_sectors && length_bytes <= transfer_limit_bytes;
  }
}

}  // namespace

void ForwardServer::begin_session() {
  if (session_ids_.size() == max_remembered_session_count) {
    session_ids_.pop_front();
  }
  session_ids_.push_back(shard_.link->get_session_id());
}

StatusOr<IoRequest*> ForwardServer::receive_request(Bytes body) {
  const auto message = take_struct<ForwardRequest>(body);
  const auto query = message && uses_version_query(static_cast<IoOperation>(message->operation))
                         ? take_struct<VersionQuery>(body)
                         : VersionQuery();
  if (!message || !query) {
    return make_input_error("forward_request is truncated");
  }
  if (message->request_id != 0 && message->request_index >= partner_index_count) {
    return make_input_error("forward_request has request_index={}, expected less than {}",
                            message->request_index, partner_index_count);
  }
  RETURN_IF_ERROR(validate_request(*message, body));

  const uint32_t local_index = requests_.allocate();
  ForwardedRequest& request = requests_[local_index];
  request.server = this;
  request.local_index = local_index;
  const Duration remaining(
      std::min<uint64_t>(message->keep_alive_remaining_ns, max_hold_duration.count()));
  request.session_deadline.store(shard_.reactor.get_time() + remaining, std::memory_order_relaxed);

  request.operation = static_cast<IoOperation>(message->operation);
  request.volume_id = message->volume_id;
  request.offset_bytes = message->offset_bytes;
  request.length_bytes = message->length_bytes;
  request.query = *query;
  request.buffer = buffers_.acquire(get_transfer_bytes(request));
  request.data = request.buffer.data();
  std::copy_n(body.data(), body.size(), request.data);
  request.host_id = message->host_id;
  request.initiator_port_id = message->initiator_port_id;
  request.access_generation = message->access_generation;
  request.association_id = message->association_id;
  request.deadline = &request.session_deadline;
  request.can_prove_liveness = message->can_prove_liveness != 0;
  request.proof[to_index(shard_.options.access.slot)] = {
      .boot_id = message->proof.boot_id, .time = TimePoint(Duration(message->proof.time_ns))};
  request.prior_wait = Duration(std::min<uint64_t>(message->age_ns, max_prior_wait.count()));
  request.awaits_outcome = message->request_id != 0;
  request.origin = &shard_.reactor;
  request.on_complete = [](IoRequest& completed) {
    auto& forwarded = static_cast<ForwardedRequest&>(completed);
    forwarded.server->send_reply(forwarded);
  };

  expect_reply(request, message->request_index);
  if (message->request_id != 0) {
    track_outcome(request, message->request_index, message->request_id);
  }
  return &request;
}

void ForwardServer::expect_reply(ForwardedRequest& request, uint32_t partner_index) {
  request.partner_index = partner_index;
  ++outstanding_count_;
  outstanding_bytes_ += get_transfer_bytes(request);
}

void ForwardServer::track_outcome(ForwardedRequest& request, uint32_t partner_index,
                                  uint64_t request_id) {
  outcomes_.resize(partner_index_count);
  TrackedOutcome& outcome = outcomes_[partner_index];
  if (outcome.pending_request != nullptr) {
    outcome.pending_request->outcome_index.reset();
  }
  outcome = {.session_id = shard_.link->get_session_id(),
             .request_id = request_id,
             .pending_request = &request};
  request.outcome_index = partner_index;
}

Status ForwardServer::receive_query(Bytes body) {
  const auto query = take_struct<ForwardQuery>(body);
  if (!query || query->request_index >= partner_index_count) {
    return make_input_error("forward_query is truncated, or has an invalid request_index");
  }
  const auto partner_index = static_cast<uint32_t>(query->request_index);
  const OutcomeQuery key{.request_index = partner_index,
                         .session_id = query->session_id,
                         .request_id = query->request_id};
  if (const TrackedOutcome* outcome = find_tracked_outcome(key);
      outcome != nullptr && outcome->pending_request != nullptr) {
    if (outcome->pending_request->partner_index) {
      return make_input_error("forward_query repeats request_index={}", partner_index);
    }
    expect_reply(*outcome->pending_request, partner_index);
    return {};
  }
  const OutcomeReply reply = find_outcome(key);
  // A request of this session would have preceded the query.
  const IoStatus status = reply.status.value_or(IoStatus::aborted);
  shard_.link->send(
      MirrorMessage::forward_reply,
      ForwardReply{.request_index = partner_index, .status = static_cast<uint32_t>(status)},
      status == IoStatus::miscompare ? view_struct(reply.miscompare_offset) : Bytes());
  return {};
}

const ForwardServer::TrackedOutcome* ForwardServer::find_tracked_outcome(
    const OutcomeQuery& query) const {
  if (query.request_index >= outcomes_.size()) {
    return nullptr;
  }
  const TrackedOutcome& outcome = outcomes_[query.request_index];
  const bool is_match =
      outcome.session_id == query.session_id && outcome.request_id == query.request_id;
  return is_match ? &outcome : nullptr;
}

OutcomeReply ForwardServer::find_outcome(const OutcomeQuery& query) const {
  if (const TrackedOutcome* outcome = find_tracked_outcome(query)) {
    return outcome->pending_request != nullptr
               ? OutcomeReply{.query = query}
               : OutcomeReply{query, outcome->status, outcome->miscompare_offset};
  }
  if (shard_.link != nullptr && shard_.link->get_session_id() == query.session_id) {
    return {.query = query};  // The request can still arrive.
  }
  // The request has not arrived, unless it was sent to an earlier boot.
  const bool is_known_session = std::ranges::count(session_ids_, query.session_id) > 0;
  return {.query = query, .status = is_known_session ? IoStatus::aborted : IoStatus::busy};
}

void ForwardServer::announce_start(IoRequest& request, Lsn first_lsn, Lsn last_lsn,
                                   bool is_last_slice) {
  const auto& forwarded = static_cast<ForwardedRequest&>(request);
  if (forwarded.outcome_index && forwarded.partner_index) {
    forwarded.server->shard_.link->send(MirrorMessage::forward_start,
                                        ForwardStart{.request_index = *forwarded.partner_index,
                                                     .is_last_slice = is_last_slice,
                                                     .first_lsn = first_lsn,
                                                     .last_lsn = last_lsn});
  }
}

Status ForwardServer::validate_request(const ForwardRequest& message, Bytes data) const {
  const auto operation = static_cast<IoOperation>(message.operation);
  const uint64_t input_bytes = get_input_bytes(operation, message.length_bytes);
  const uint64_t transfer_bytes = input_bytes + get_output_bytes(operation, message.length_bytes);
  if (message.operation > static_cast<uint16_t>(IoOperation::max) ||
      !has_valid_range(message, shard_.options.transfer_limit_bytes) ||
      data.size() != input_bytes ||
      !fits_forwarding_window(shard_, operation, outstanding_count_ + 1,
                              subtract_saturating(outstanding_bytes_ + transfer_bytes,
                                                  get_extra_forwarded_bytes(shard_.options)))) {
    return make_input_error(
        "invalid forward_request: operation={} offset_bytes={} length_bytes={} "
        "outstanding_count={}",
        message.operation, message.offset_bytes, message.length_bytes, outstanding_count_);
  }
  return {};
}

void ForwardServer::send_reply(ForwardedRequest& request) {
  if (const auto outcome_index = std::exchange(request.outcome_index, std::nullopt)) {
    TrackedOutcome& outcome = outcomes_[*outcome_index];
    outcome.pending_request = nullptr;
    // The challenge is not kept, so the next submission gets a new one.
    outcome.status =
        request.status == IoStatus::proof_required ? IoStatus::aborted : request.status;
    outcome.miscompare_offset = request.miscompare_offset;
  }
  if (const auto partner_index = std::exchange(request.partner_index, std::nullopt)) {
    const ClockStamp& challenge = request.challenge.stamp;
    const ForwardReply reply{.request_index = *partner_index,
                             .status = static_cast<uint32_t>(request.status),
                             .challenge = {.boot_id = challenge.boot_id,
                                           .time_ns = challenge.time.time_since_epoch().count()}};
    Bytes payload;
    if (request.status == IoStatus::ok) {
      payload = {request.data, get_output_bytes(request.operation, request.length_bytes)};
    } else if (request.status == IoStatus::miscompare) {
      payload = view_struct(request.miscompare_offset);
    }
    shard_.link->send(MirrorMessage::forward_reply, reply, payload);
    --outstanding_count_;
    outstanding_bytes_ -= get_transfer_bytes(request);
  }
  request.buffer.reset();
  requests_.release(request.local_index);
  DEBUG_ONLY(check_invariants());
}

void ForwardServer::abort_requests() {
  for (uint32_t index = 0; index < requests_.size(); ++index) {
    requests_[index].partner_index.reset();
    requests_[index].session_deadline.store(TimePoint::min(), std::memory_order_relaxed);
  }
  outstanding_count_ = 0;
  outstanding_bytes_ = 0;
}

void ForwardServer::check_invariants() const {
  DCHECK_LE(outstanding_count_, requests_.get_used_count());
  DCHECK(outstanding_count_ > 0 || outstanding_bytes_ == 0);
}

}  // namespace dyad
