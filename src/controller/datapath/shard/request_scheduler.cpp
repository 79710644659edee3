#include "controller/datapath/shard/request_scheduler.h"
#include "enclosure/client/enclosure_witness.h"

#include "common/base/volume_scope.h"

namespace dyad {
namespace {

// A hot block would otherwise hold up its whole volume for a round trip to the drives.
constexpr size_t max_passed_write_count = 32;

}  // namespace

RequestScheduler::Outcome RequestScheduler::run_round(std::span<Volume* const> volumes) {
  resume_queued_reads(volumes);
  if (std::ranges::none_of(volumes, &Volume::get_startable_classes)) {
    return {};
  }
  round_ = {.time = shard_.reactor.get_time()};
  for (Volume* volume : volumes) {
    const VolumeScope scope(volume->get_log().get_volume_id());
    start_small_reads(*volume);
    push_candidate({.volume = volume});
  }
  if (!heap_.empty()) {
    shard_.resources.begin_round(shard_.cache.estimate_free_frame_count(), round_.time);
  }
  while (!heap_.empty() && round_.started_bytes < round_bytes) {
    std::pop_heap(heap_.begin(), heap_.end());
    Candidate candidate = heap_.back();
    heap_.pop_back();
    Volume& volume = *candidate.volume;
    const VolumeScope scope(volume.get_log().get_volume_id());
    const RequestClass request_class = candidate.selection.request_class;
    round_.wait_reason =
        volume.get_owner() != nullptr ? WaitReason::conflict : WaitReason::forwarding;
    const RequestClassMask blocked_classes = volume.get_owner() != nullptr
                                                 ? admit_request(volume, candidate.selection)
                                                 : forward_request(volume, request_class);
    volume.get_queue().set_wait_reason(make_class_mask(request_class), WaitReason::cpu);
    volume.get_queue().set_wait_reason(blocked_classes, round_.wait_reason);
    candidate.unblocked_classes &= ~blocked_classes;
    push_candidate(candidate);
  }
  for (; !passed_writes_.empty(); passed_writes_.pop_back()) {
    passed_writes_.back().first->restore_first(*passed_writes_.back().second);
  }
  if (!heap_.empty()) {
    heap_.clear();
    round_.outcome.retry_delay = Duration();
  }
  return round_.outcome;
}

// The volumes of a partition share their room in the drive queue, so the oldest read goes first.
void RequestScheduler::resume_queued_reads(std::span<Volume* const> volumes) {
  const auto push_reader = [this](Volume& volume) {
    const VolumeOwner* owner = volume.get_owner();
    if (const IoRequest* read = owner != nullptr ? owner->find_resumable_read() : nullptr) {
      readers_.push({read->progress.first_arrival_time, &volume});
    }
  };
  for (Volume* volume : volumes) {
    push_reader(*volume);
  }
  while (!readers_.empty()) {
    Volume& volume = *readers_.top().volume;
    readers_.pop();
    const VolumeScope scope(volume.get_log().get_volume_id());
    if (VolumeOwner& owner = *volume.get_owner(); owner.find_resumable_read() != nullptr) {
      owner.resume_queued_read();
      push_reader(volume);
    }
  }
}

// Without volume limits a small read needs no budget. These reads run in the order of the prefetch.
void RequestScheduler::start_small_reads(Volume& volume) {
  while (volume.get_limiter() == nullptr && round_.started_bytes < round_bytes / 2 &&
         contains_class(volume.get_startable_classes(), RequestClass::small_read)) {
    if (VolumeOwner* owner = volume.get_owner()) {
      IoRequest& request = volume.get_queue().take_first(RequestClass::small_read);
      round_.started_bytes += get_cost_bytes(request);
      if (LatencyWindow* probe = shard_.resources.begin_read_probe(round_.time)) {
        enter_window(request, *probe, round_.time);
      }
      owner->start_read(request);
    } else if (forward_request(volume, RequestClass::small_read) != 0) {
      return;
    }
  }
}

void RequestScheduler::push_candidate(Candidate candidate) {
  if (const RequestClassMask classes =
          candidate.unblocked_classes & candidate.volume->get_startable_classes()) {
    candidate.selection = candidate.volume->get_queue().select_class(
        classes, candidate.volume->get_limiter() != nullptr, round_.time);
    heap_.push_back(candidate);
    std::push_heap(heap_.begin(), heap_.end());
  }
}

RequestClassMask RequestScheduler::forward_request(Volume& volume, RequestClass request_class) {
  RequestQueue& queue = volume.get_queue();
  const IoRequest& request = *queue.get_requests(request_class).front();
  if (!volume.may_forward(request)) {
    complete_request(queue.take_first(request_class), IoStatus::path_unavailable);
    return 0;
  }
  const bool is_write = contains_class(write_classes, request_class);
  if (forwarder_.needs_reserved_space(request, round_.time)) {
    queue.mark_throttled(request_class, round_.time);
    return make_class_mask(request_class);
  }
  if ((is_write && !round_.has_forwarding_space) || !forwarder_.can_forward(request, round_.time)) {
    round_.has_forwarding_space &= !is_write;
    return make_class_mask(request_class);
  }
  round_.started_bytes += get_cost_bytes(request);
  forwarder_.forward_request(queue.take_first(request_class), volume.get_assignment(), round_.time);
  return 0;
}

RequestClassMask RequestScheduler::admit_request(Volume& volume,
                                                 const RequestQueue::Selection& selection) {
  // A discard can end the shortage of drive space. The next tick checks the others again.
  constexpr RequestClassMask data_write_classes =
      write_classes & ~make_class_mask(RequestClass::zero);
  const auto& witness = shard_.options.access.witness;
  if (witness && witness->is_space_exhausted() &&
      contains_class(data_write_classes, selection.request_class)) {
    round_.wait_reason = WaitReason::stalled_volume;
    return data_write_classes;
  }
  const IoRequest& request = *volume.get_queue().get_requests(selection.request_class).front();
  const VolumeOwner& owner = *volume.get_owner();
  const bool has_started = has_started_slices(request);
  const Demand demand{
      .request_class = selection.request_class,
      .byte_count = get_transfer_bytes(request) - (has_started ? request.progress.issued_bytes : 0),
      .age = round_.time - request.progress.first_arrival_time,
      .priority = selection.priority,
      .has_started_slices = has_started,
      // A handover waits for the rest of a write that has started, and its host for two more
      // commits.
      .must_finish =
          !owner.is_accepting_requests() ||
          is_about_to_expire(request, round_.time + 2 * shard_.resources.get_commit_latency(
                                                            owner.is_journaling())),
      .volume_id = request.volume_id,
      .volume_record_count = volume.get_log().get_record_count(),
      .has_volume_writes_in_flight = owner.has_writes_in_flight(),
      .is_volume_journaling = owner.is_journaling(),
      .is_volume_stalled = owner.is_stalled_for(request),
      .drive_headroom = selection.request_class == RequestClass::large_write
                            ? owner.get_drive_headroom()
                            : ample_headroom,
      .reserved_window_bytes = request.operation == IoOperation::write && !has_started
                                   ? shard_.seniority.count_reserved_bytes(request, round_.time)
                                   : 0,
      .limiter = volume.get_limiter()};
  const Decision decision = shard_.resources.check_request(demand);
  if (decision.reason == WaitReason::drives && demand.request_class == RequestClass::large_write) {
    owner.get_journal().get_sink().note_waiting_bulk();
  }
  if (decision.must_wait()) {
    record_delay(volume, selection.request_class, decision);
    return make_class_mask(selection.request_class);
  }
  if (contains_class(write_classes, selection.request_class)) {
    return start_write(volume, demand);
  }
  start_read(volume, demand);
  return 0;
}

void RequestScheduler::start_read(Volume& volume, const Demand& demand) {
  IoRequest& request = volume.get_queue().take_first(demand.request_class);
  if (LatencyWindow* window = shard_.resources.find_window(demand)) {
    enter_window(request, *window, round_.time);
  }
  volume.get_owner()->start_read(request);
  record_start(volume, demand, 0);
}

void RequestScheduler::record_start(Volume& volume, const Demand& demand, uint64_t deferred_bytes) {
  shard_.resources.charge_request(demand, deferred_bytes);
  round_.started_bytes += std::max<uint64_t>(demand.byte_count - deferred_bytes, page_bytes);
  if (deferred_bytes == 0) {
    volume.get_queue().mark_served(demand.request_class, round_.time);
  }
}

RequestClassMask RequestScheduler::start_write(Volume& volume, const Demand& demand) {
  if (shard_.link != nullptr && shard_.link->is_window_full()) {
    round_.wait_reason = WaitReason::mirror_link;
    return write_classes;
  }
  RequestQueue& queue = volume.get_queue();
  IoRequest& request = *queue.get_requests(demand.request_class).front();
  LatencyWindow* window = shard_.resources.find_window(demand);
  if (!demand.has_started_slices) {
    if (window != nullptr &&
        is_too_late_to_start(request, window->get_last_latency(), round_.time)) {
      shard_.seniority.remember_request(request);
      shard_.seniority.reserve_window(request, round_.time);
      complete_request(queue.take_first(demand.request_class), IoStatus::aborted);
      return 0;
    }
    request.progress.admission_time = round_.time;
  }
  if (const RequestClassMask classes = shard_.seniority.claim_turn(request, round_.time)) {
    return classes;
  }
  // The end of its mirror session would leave such a write partly done between two slices.
  const bool is_tracked_forward = request.progress.is_from_partner && request.awaits_outcome;
  const WriteGrant grant{
      .slice_bytes = is_tracked_forward ? UINT64_MAX : shard_.resources.get_slice_bytes(demand),
      .window = window,
      .may_use_cache = round_.has_cache_space};
  switch (volume.offer_write(queue.take_first(demand.request_class), grant)) {
    case Admission::started:
      record_start(volume, demand, 0);
      return 0;
    case Admission::started_slice:
      record_start(volume, demand, request.length_bytes - request.progress.issued_bytes);
      return 0;
    case Admission::dequeued:
      ResourceScheduler::charge_refusal(demand);
      queue.mark_served(demand.request_class, round_.time);
      return 0;
    case Admission::needs_cache_space:
      round_.wait_reason = WaitReason::cache_space;
      round_.has_cache_space = false;
      round_.outcome.needs_cache_space = true;
      break;
    case Admission::needs_journal_space:
      round_.wait_reason = WaitReason::journal_space;
      break;
    case Admission::overlaps:
      // A partly written one must stay where a later write can interrupt it (safety rule 16).
      if (contains_class(small_write_classes, demand.request_class) &&
          !request.progress.is_partly_written && passed_writes_.size() < max_passed_write_count) {
        passed_writes_.emplace_back(&queue, &queue.take_first(demand.request_class));
        return 0;
      }
      break;
    case Admission::blocked:
      break;
  }
  return write_classes;
}

void RequestScheduler::record_delay(Volume& volume, RequestClass request_class,
                                    const Decision& decision) {
  round_.wait_reason = decision.reason;
  if (decision.reason == WaitReason::stalled_volume) {
    return;  // It is a failure, which can last for hours. The next tick checks it again.
  }
  volume.get_queue().mark_throttled(request_class, round_.time);
  Outcome& outcome = round_.outcome;
  outcome.retry_delay =
      std::min(outcome.retry_delay.value_or(Duration::max()), decision.retry_delay);
  outcome.has_journal_backlog |=
      decision.reason == WaitReason::drives && contains_class(small_write_classes, request_class);
  if (decision.lacks_frames) {
    outcome.needs_cache_space = true;
    shard_.conditions.report_condition(ConditionLog::cache_full, volume.get_log().get_volume_id(),
                                       round_.time);
  }
}

}  // namespace dyad
