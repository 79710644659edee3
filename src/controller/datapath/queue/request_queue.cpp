#include "controller/datapath/queue/request_queue.h"

#include "common/base/check.h"

namespace dyad {
namespace {

// How long a partly done write waits instead of getting `busy`. Linux times out after 30 s.
constexpr Duration max_outage_hold_duration = 20s;

bool outlasts_outage(const IoRequest& request) {
  return has_no_other_path(request) &&
         (request.progress.is_partly_written || has_started_slices(request));
}

bool is_held_through_outage(const IoRequest& request, TimePoint now) {
  return outlasts_outage(request) &&
         now - request.progress.arrival_time < max_outage_hold_duration &&
         now < request.deadline->load(std::memory_order_acquire);
}

// A host whose commands get no `busy` answer can time out, and retry them on another path.
bool is_abandoned_by_host(const IoRequest& request) {
  return request.allows_long_hold && has_association_ended(request);
}

RequestClass get_base_class(const IoRequest& request) {
  const bool is_large = request.length_bytes >= large_request_bytes;
  switch (request.operation) {
    case IoOperation::read:
    case IoOperation::read_version:
      return is_large ? RequestClass::large_read : RequestClass::small_read;
    case IoOperation::write:
      return is_large ? RequestClass::large_write : RequestClass::small_write;
    case IoOperation::zero:
      return RequestClass::zero;
    case IoOperation::compare_and_write:
      return RequestClass::compare_and_write;
    default:
      return RequestClass::reservation_report;
  }
}

}  // namespace

Duration RequestQueue::get_small_write_wait(TimePoint now) const {
  Duration wait{};
  for (RequestClassMask classes = waiting_classes_ & small_write_classes; classes != 0;
       classes &= classes - 1) {
    const Lane& lane = lanes_[std::countr_zero(classes)];
    if (lane.wait_reason == WaitReason::cpu || lane.wait_reason == WaitReason::mirror_link ||
        lane.wait_reason == WaitReason::drives) {
      wait = std::max(wait, now - lane.requests.front()->progress.first_arrival_time);
    }
  }
  return wait;
}

RequestQueue::Selection RequestQueue::select_class(RequestClassMask classes, bool is_limited,
                                                   TimePoint now) const {
  Selection best;
  for (; classes != 0; classes &= classes - 1) {
    const Lane& lane = lanes_[std::countr_zero(classes)];
    const IoRequest& request = *lane.requests.front();
    const TimePoint first_time = request.progress.first_arrival_time;
    const RequestClass ranked_class = is_limited ? get_base_class(request) : get_class(request);
    const Duration priority = resources_.compute_priority(
        ranked_class, request.host_id, get_cost_bytes(request), now - first_time,
        std::max(lane.service_time, first_time) - first_time);
    if (priority > best.priority) {
      best = {get_class(request), priority};
    }
  }
  return best;
}

void RequestQueue::add_request(IoRequest& request) {
  leave_window(request, false);  // A read whose confirmation was lost starts again.
  const bool is_retry = seniority_.restore_age(request);
  request.progress.class_index = static_cast<uint8_t>(resources_.classify_request(
      get_base_class(request), request.host_id, is_retry ? 0 : get_cost_bytes(request),
      get_requests(RequestClass::small_write).size() +
          get_requests(RequestClass::excess_write).size(),
      request.progress.arrival_time));
  if (is_retry) {
    insert_by_seniority(get_lane(request).requests, request);
  } else {
    get_lane(request).requests.push_back(request);
  }
  count_request(request);
}

IoRequest& RequestQueue::take_first(RequestClass request_class) {
  return remove_request(*get_requests(request_class).front());
}

void RequestQueue::restore_first(IoRequest& request) {
  RequestList& requests = get_lane(request).requests;
  const bool has_first_started = !requests.empty() && has_started_slices(*requests.front());
  requests.insert_after(has_first_started ? requests.front() : nullptr, request);
  count_request(request);
}

void RequestQueue::count_request(const IoRequest& request) {
  waiting_classes_ |= make_class_mask(get_class(request));
  partly_written_count_ += request.progress.is_partly_written ? 1 : 0;
}

IoRequest& RequestQueue::remove_request(IoRequest& request) {
  Lane& lane = get_lane(request);
  lane.requests.erase(request);
  has_removed_abandoned_request_ |= has_association_ended(request);
  partly_written_count_ -= request.progress.is_partly_written ? 1 : 0;
  if (lane.requests.empty()) {
    waiting_classes_ &= ~make_class_mask(get_class(request));
    lane.wait_reason = WaitReason::cpu;
  }
  return request;
}

void RequestQueue::set_wait_reason(RequestClassMask classes, WaitReason cause) {
  for (classes &= waiting_classes_; classes != 0; classes &= classes - 1) {
    lanes_[std::countr_zero(classes)].wait_reason = cause;
  }
}

void RequestQueue::sample_waits(RequestClassMask startable_classes, Duration duration,
                                WaitTimes& times) const {
  for (RequestClassMask classes = waiting_classes_; classes != 0; classes &= classes - 1) {
    const Lane& lane = lanes_[std::countr_zero(classes)];
    const RequestClass request_class = get_class(*lane.requests.front());
    times.add_wait(
        contains_class(startable_classes, request_class) ? lane.wait_reason : WaitReason::ownership,
        contains_class(large_classes, request_class),
        duration * static_cast<int64_t>(lane.requests.size()));
  }
}

void RequestQueue::expire_requests(TimePoint now) {
  if (waiting_classes_ == 0 || now < next_expiry_scan_time_) {
    return;
  }
  int64_t request_count = 0;
  for (const Lane& lane : lanes_) {
    for (IoRequest* next = lane.requests.front(); next != nullptr; ++request_count) {
      IoRequest& request = *std::exchange(next, next->progress.next);
      const bool is_throttled = now < lane.throttle_end_time;
      if (!is_abandoned_by_host(request) &&
          (!has_expired(request, now) || is_held_through_outage(request, now) ||
           (is_throttled && try_extend_hold(request, now)))) {
        continue;
      }
      seniority_.remember_request(request);
      complete_request(remove_request(request), IoStatus::aborted);
    }
  }
  const uint64_t abandoned_count = seniority_.get_abandoned_count();
  has_removed_abandoned_request_ |=
      std::exchange(promoted_abandoned_count_, abandoned_count) != abandoned_count;
  if (std::exchange(has_removed_abandoned_request_, false)) {
    for (Lane& lane : lanes_) {
      seniority_.promote_retries(lane.requests);
    }
  }
  // Retries leave a class unordered by expiry. Scanning a long queue in every tick would slow its
  // drain.
  next_expiry_scan_time_ = now + std::min<Duration>(request_count * 10us, 40ms);
}

void RequestQueue::abandon_requests(IoStatus status) {
  for (const Lane& lane : lanes_) {
    for (IoRequest* next = lane.requests.front(); next != nullptr;) {
      IoRequest& request = *std::exchange(next, next->progress.next);
      if (!outlasts_outage(request)) {
        complete_request(remove_request(request), status);
      }
    }
  }
}

void RequestQueue::interrupt_partly_written_requests() {
  interrupt_partly_written_requests([](const IoRequest&) { return true; });
}

void RequestQueue::interrupt_overtaken_writes(const IoRequest& started_write) {
  interrupt_partly_written_requests(
      [&](const IoRequest& request) { return do_ranges_overlap(request, started_write); });
}

void RequestQueue::interrupt_partly_written_requests(
    absl::FunctionRef<bool(const IoRequest&)> is_selected) {
  if (partly_written_count_ == 0) {
    return;
  }
  for (const Lane& lane : lanes_) {
    for (IoRequest* next = lane.requests.front(); next != nullptr;) {
      IoRequest& request = *std::exchange(next, next->progress.next);
      if (request.progress.is_partly_written && is_selected(request)) {
        seniority_.remember_request(request);
        complete_request(remove_request(request), IoStatus::busy);
      }
    }
  }
}

void RequestQueue::check_invariants() const {
  for (size_t index = 0; index < lanes_.size(); ++index) {
    DCHECK_EQ(lanes_[index].requests.empty(), (waiting_classes_ >> index & 1) == 0);
  }
}

}  // namespace dyad
