#include "controller/datapath/forwarding/forwarder.h"

#include "common/base/check.h"
#include "controller/frontend/common/command_effect.h"
#include "controller/frontend/common/range_report.h"

namespace dyad {
namespace {

// For this long after a request has expired at the owner, its lane fills at most half the window,
// or uses the extra bytes instead.
constexpr Duration half_window_duration = 2 * max_hold_duration;
// It exceeds a shard's tick, and a front end's delay before it submits an expired request again.
constexpr Duration forwarding_waiter_retention = 30ms;

TimePoint get_hold_deadline(const IoRequest& request, TimePoint now) {
  return std::max(request.progress.arrival_time + max_hold_duration, now + min_hold_duration);
}

bool is_retried(IoStatus status) {
  return status == IoStatus::busy || status == IoStatus::aborted ||
         status == IoStatus::proof_required;
}

// The request was valid here, so the last two mean that the partner's configuration differs.
bool is_misrouted(IoStatus status) {
  return status == IoStatus::path_unavailable || status == IoStatus::no_such_volume ||
         status == IoStatus::out_of_range;
}

uint64_t get_bulk_bytes(const IoRequest& request) {
  return contains_class(bulk_classes, get_class(request)) ? get_cost_bytes(request) : 0;
}

}  // namespace

bool Forwarder::has_recent_expiry(const IoRequest& request, TimePoint round_time) const {
  const auto entry = turn_ends_.find(LaneId(request.volume_id, get_class(request)));
  return entry != turn_ends_.end() && round_time < entry->second.expiry_time + half_window_duration;
}

bool Forwarder::uses_extra_bytes(const IoRequest& request, TimePoint round_time) const {
  return !is_reservation_operation(request.operation) && has_recent_expiry(request, round_time);
}

bool Forwarder::can_forward(const IoRequest& request, TimePoint round_time) const {
  return shard_.link != nullptr &&
         fits_forwarding_window(
             shard_, request.operation, requests_.get_used_count() + 1,
             outstanding_bytes_ +
                 (uses_extra_bytes(request, round_time) ? 0 : get_transfer_bytes(request)));
}

bool Forwarder::needs_reserved_space(const IoRequest& request, TimePoint round_time) {
  if (shard_.link == nullptr) {
    return !leaves_reserved_space(request, nullptr);
  }
  if (uses_extra_bytes(request, round_time)) {
    return outstanding_extra_bytes_ + get_transfer_bytes(request) >
               get_extra_forwarded_bytes(shard_.options) ||
           2 * (requests_.get_used_count() + 1) > max_forwarded_request_count;
  }
  const uint64_t same_size_bytes =
      get_bulk_bytes(request) > 0
          ? outstanding_bulk_bytes_
          : subtract_saturating(outstanding_bytes_, outstanding_bulk_bytes_);
  if (same_size_bytes >= shard_.link->get_forwarding_window_bytes() &&
      !is_reservation_operation(request.operation)) {
    return true;
  }
  const TimePoint now = shard_.reactor.get_time();
  Waiter candidate{.lane_id = {request.volume_id, get_class(request)},
                   .start_time = request.progress.first_arrival_time,
                   .check_time = now,
                   .transfer_bytes = get_transfer_bytes(request),
                   .bulk_bytes = get_bulk_bytes(request)};
  if (const auto entry = turn_ends_.find(candidate.lane_id); entry != turn_ends_.end()) {
    if (has_recent_expiry(request, round_time) &&
        !fits_forwarding_window(shard_, request.operation, 2 * (requests_.get_used_count() + 1),
                                2 * (outstanding_bytes_ + candidate.transfer_bytes))) {
      return true;
    }
    candidate.start_time = std::max(candidate.start_time, entry->second.time);
  }
  const bool is_behind_waiter = oldest_waiter_ && oldest_waiter_->lane_id != candidate.lane_id &&
                                oldest_waiter_->start_time <= candidate.start_time &&
                                now - oldest_waiter_->check_time < forwarding_waiter_retention;
  if (is_behind_waiter) {
    return !leaves_reserved_space(request, &*oldest_waiter_);
  }
  const bool is_excessive = !leaves_reserved_space(request, nullptr);
  if (is_excessive || !can_forward(request, round_time)) {
    oldest_waiter_ = candidate;
  }
  return is_excessive;
}

bool Forwarder::leaves_reserved_space(const IoRequest& request, const Waiter* waiter) const {
  const uint64_t window_bytes = get_max_forwarded_bytes(shard_.options);
  const uint64_t reserve_bytes = round_down(window_bytes / 4, large_request_bytes);
  const uint64_t free_bulk_bytes =
      subtract_saturating(window_bytes - reserve_bytes, outstanding_bulk_bytes_);
  const uint64_t bulk_bytes = get_bulk_bytes(request);
  if (bulk_bytes > 0 && reserve_bytes > 0 &&
      (bulk_bytes + (waiter != nullptr ? waiter->bulk_bytes : 0) > free_bulk_bytes ||
       outstanding_bulk_count_ >=
           max_forwarded_request_count * 3 / 4 - (waiter != nullptr ? 1 : 0))) {
    return false;
  }
  if (waiter == nullptr || is_reservation_operation(request.operation)) {
    return true;
  }
  // A bulk waiter gets the rest of its space from the bulk requests that are outstanding.
  const uint64_t waiter_bytes = waiter->bulk_bytes > 0
                                    ? std::min(waiter->transfer_bytes, free_bulk_bytes)
                                    : waiter->transfer_bytes;
  return fits_forwarding_window(shard_, request.operation, requests_.get_used_count() + 2,
                                outstanding_bytes_ + get_transfer_bytes(request) + waiter_bytes);
}

Forwarder::TurnEnd& Forwarder::end_turn(const IoRequest& request, TimePoint now) {
  const auto [entry, is_new] =
      turn_ends_.try_emplace(LaneId(request.volume_id, get_class(request)));
  entry->second.time = now;
  if (is_new) {
    std::erase_if(turn_ends_, [now](const auto& other) {
      return now - other.second.time > max_throttled_hold_duration;
    });
  }
  if (oldest_waiter_ && oldest_waiter_->lane_id == entry->first) {
    oldest_waiter_.reset();
  }
  return entry->second;
}

void Forwarder::forward_request(IoRequest& request, const VolumeAssignment& assignment,
                                TimePoint round_time) {
  const TimePoint now = shard_.reactor.get_time();
  if (oldest_waiter_ && oldest_waiter_->lane_id == LaneId(request.volume_id, get_class(request))) {
    end_turn(request, now);
  }
  const TimePoint deadline = request.deadline->load(std::memory_order_acquire);
  if (now >= deadline) {
    complete_request(request, IoStatus::aborted);
    return;
  }
  const uint32_t request_index = requests_.allocate();
  const uint64_t request_id = request.awaits_outcome ? ++last_request_id_ : 0;
  const SessionId session_id = shard_.link->get_session_id();
  requests_[request_index] = {.request = &request,
                              .session_id = session_id,
                              .request_id = request_id,
                              .epoch = assignment.target.epoch,
                              .is_mirrored = assignment.is_established() &&
                                             assignment.record.has_partner() &&
                                             assignment.record.session_id == session_id,
                              .uses_extra_bytes = uses_extra_bytes(request, round_time)};
  if (request.operation == IoOperation::change_reservations) {
    requests_[request_index].reservations = assignment.policy.reservations;
  }
  if (requests_[request_index].uses_extra_bytes) {
    outstanding_extra_bytes_ += get_transfer_bytes(request);
  } else {
    outstanding_bytes_ += get_transfer_bytes(request);
    outstanding_bulk_bytes_ += get_bulk_bytes(request);
  }
  outstanding_bulk_count_ += get_bulk_bytes(request) > 0 ? 1 : 0;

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
      .proof = {.boot_id = proof.boot_id, .time_ns = proof.time.time_since_epoch().count()},
      .initiator_port_id = request.initiator_port_id,
      .access_generation = request.access_generation,
      .request_id = request_id,
      .age_ns = static_cast<uint64_t>(Duration(now - request.progress.first_arrival_time).count())};
  const Bytes payload =
      uses_version_query(request.operation)
          ? view_struct(request.query)
          : Bytes(request.data, get_input_bytes(request.operation, request.length_bytes));
  shard_.link->send(MirrorMessage::forward_request, message, payload);
}

Status Forwarder::receive_start(Bytes body) {
  const auto start = take_struct<ForwardStart>(body);
  if (!start || start->request_index >= requests_.size() ||
      requests_[start->request_index].request == nullptr) {
    return make_input_error("forward_start is truncated, or has an unknown request_index");
  }
  OutstandingForward& forward = requests_[start->request_index];
  forward.first_lsn = forward.first_lsn != 0 ? forward.first_lsn : start->first_lsn;
  forward.last_lsn = start->is_last_slice != 0 ? start->last_lsn : 0;
  return {};
}

StatusOr<IoRequest*> Forwarder::receive_reply(Bytes body) {
  const auto reply = take_struct<ForwardReply>(body);
  if (!reply || reply->request_index >= requests_.size() ||
      requests_[reply->request_index].request == nullptr ||
      reply->status > static_cast<uint32_t>(IoStatus::max)) {
    return make_input_error(
        "forward_reply is truncated, or has an unknown request_index or status");
  }
  const OutstandingForward& forward = requests_[reply->request_index];
  IoRequest& request = *forward.request;
  const IoStatus status = static_cast<IoStatus>(reply->status);
  if (status == IoStatus::miscompare) {
    request.miscompare_offset = take_struct<uint32_t>(body).value_or(0);
  }
  const uint64_t output_bytes = get_output_bytes(request.operation, request.length_bytes);
  if (body.size() != (status == IoStatus::ok ? output_bytes : 0)) {
    return make_input_error("forward_reply has {} data bytes for length_bytes={}", body.size(),
                            request.length_bytes);
  }
  std::copy_n(body.data(), body.size(), request.data);
  if (request.operation == IoOperation::report_ranges && status == IoStatus::ok &&
      !RangeReport::get_from(request.data).is_well_formed(request.offset_bytes / page_bytes)) {
    return make_input_error("forward_reply has a malformed range report");
  }
  remove_request(reply->request_index);
  if (is_misrouted(status)) {
    return &request;
  }
  request.challenge = {.slot = get_partner(shard_.options.access.slot),
                       .stamp = {.boot_id = reply->challenge.boot_id,
                                 .time = TimePoint(Duration(reply->challenge.time_ns))}};
  if (is_retried(status)) {
    // The retry also has to pass this controller's queue.
    shard_.seniority.remember_request(request, status);
  }
  // The front end delays the next attempt of a request that the owner has aborted at once.
  const TimePoint now = shard_.reactor.get_time();
  if (status == IoStatus::aborted && is_about_to_expire(request, now)) {
    end_turn(request, now).expiry_time = now;
    if (try_extend_hold(request, now)) {
      return &request;
    }
  }
  complete_request(request, status);
  return nullptr;
}

void Forwarder::abandon_requests() {
  resolve_requests([now = shard_.reactor.get_time()](OutstandingForward& forward) {
    forward.interruption_time = forward.interruption_time.value_or(now);
    return forward.request_id == 0 ? std::optional(IoStatus::busy) : std::nullopt;
  });
}

void Forwarder::resolve_requests(
    absl::FunctionRef<std::optional<IoStatus>(OutstandingForward&)> resolve_status) {
  for (uint32_t request_index = 0; request_index < requests_.size(); ++request_index) {
    OutstandingForward& forward = requests_[request_index];
    if (const auto status = forward.request != nullptr ? resolve_status(forward) : std::nullopt) {
      complete_request(remove_request(request_index), *status);
    }
  }
}

void Forwarder::query_outcomes() {
  for (uint32_t request_index = 0; request_index < requests_.size(); ++request_index) {
    if (OutstandingForward& forward = requests_[request_index]; forward.request != nullptr) {
      forward.is_mirrored = false;
      shard_.link->send(MirrorMessage::forward_query,
                        ForwardQuery{.request_index = request_index,
                                     .session_id = forward.session_id,
                                     .request_id = forward.request_id});
    }
  }
}

std::optional<OutcomeQuery> Forwarder::make_relayed_query(uint32_t request_index) const {
  if (shard_.link != nullptr || request_index >= requests_.size()) {
    return std::nullopt;
  }
  const OutstandingForward& forward = requests_[request_index];
  if (forward.request == nullptr || !is_conditional(*forward.request)) {
    return std::nullopt;
  }
  return OutcomeQuery{.volume_id = forward.request->volume_id,
                      .request_index = request_index,
                      .session_id = forward.session_id,
                      .request_id = forward.request_id};
}

void Forwarder::list_queries(OutcomeMessages& messages) const {
  for (uint32_t request_index = 0; request_index < requests_.size(); ++request_index) {
    if (const auto query = make_relayed_query(request_index)) {
      (requests_[request_index].is_pending_at_owner ? messages.repeated_queries : messages.queries)
          .push_back(*query);
    }
  }
}

void Forwarder::receive_relayed_reply(const OutcomeReply& reply) {
  const uint32_t request_index = reply.query.request_index;
  if (make_relayed_query(request_index) != reply.query) {
    return;
  }
  requests_[request_index].is_pending_at_owner = !reply.status;
  // A takeover may know more than an owner that answers `busy`.
  if (reply.status && reply.status != IoStatus::busy) {
    IoRequest& request = remove_request(request_index);
    request.miscompare_offset = reply.miscompare_offset;
    complete_request(request, is_misrouted(*reply.status) ? IoStatus::aborted : *reply.status);
  }
}

IoRequest& Forwarder::remove_request(uint32_t request_index) {
  IoRequest& request = *std::exchange(requests_[request_index].request, nullptr);
  if (requests_[request_index].uses_extra_bytes) {
    outstanding_extra_bytes_ -= get_transfer_bytes(request);
  } else {
    outstanding_bytes_ -= get_transfer_bytes(request);
    outstanding_bulk_bytes_ -= get_bulk_bytes(request);
  }
  requests_.release(request_index);
  outstanding_bulk_count_ -= get_bulk_bytes(request) > 0 ? 1 : 0;
  DEBUG_ONLY(check_invariants());
  return request;
}

void Forwarder::check_invariants() const {
  DCHECK(requests_.get_used_count() > 0 ||
         outstanding_bytes_ + outstanding_bulk_bytes_ + outstanding_extra_bytes_ == 0);
}

}  // namespace dyad
