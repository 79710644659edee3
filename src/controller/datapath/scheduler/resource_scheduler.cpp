#include "controller/datapath/scheduler/resource_scheduler.h"

#include "common/base/limits.h"

namespace dyad {
namespace {

// The wait after which a large request goes before a new small one.
constexpr Duration small_request_priority = 200ms;
// What a host loses for being ahead of its share. It is bounded, because an open-loop host may need
// more than an equal share, and its queue would otherwise grow without limit.
constexpr Duration max_lead_penalty = 90ms;
constexpr uint64_t max_small_lead_bytes = 256 * kib;
constexpr uint64_t max_large_lead_bytes = 4 * mib;
// A large request gains at most this much priority while it waits behind those of its own volume.
// Beyond that, volumes take turns, so that one deep queue does not set the wait of all others.
constexpr Duration max_backlog_priority = 250ms;
// It exceeds max_backlog_priority, so that a deep queue alone makes no request overdue.
constexpr Duration overdue_priority = 400ms;
// A shard starts one overdue request in this time, so that they cannot take all of the drives.
constexpr Duration overdue_interval = 100ms;

// A small write that has waited this long is part of a backlog.
constexpr Duration small_backlog_wait = 25ms;
constexpr double small_bytes_per_large_byte = 16;
constexpr double background_cost_per_large_byte = 2;
// A late job delays no request beyond this priority. Otherwise the queue of an open-loop load that
// the drives can carry would grow for as long as the job is late.
constexpr Duration max_yielding_priority = 100ms;

// Beside small requests, one loop iteration starts this much of large ones: about 50 us of work.
constexpr uint64_t slice_bytes = 64 * kib;
constexpr Duration small_request_retention = 1s;

constexpr LatencyWindow::Settings large_link_settings{500us, 128 * kib, 128 * kib};
constexpr LatencyWindow::Settings large_drive_settings{2ms, 64 * kib, 64 * kib};
constexpr LatencyWindow::Settings small_link_settings{5ms, 16 * kib, 256 * kib, true};
constexpr LatencyWindow::Settings small_drive_settings{20ms, 16 * kib, 32 * kib, true};

constexpr Duration max_retry_delay = SharedPacer::max_retry_delay;

bool is_limited(const Demand& demand) {
  return demand.limiter != nullptr && contains_class(limited_classes, demand.request_class);
}

bool is_large(const Demand& demand) { return contains_class(large_classes, demand.request_class); }

}  // namespace

ResourceScheduler::ResourceScheduler(SchedulerTotals& totals, uint64_t frame_count,
                                     uint64_t floor_frame_count)
    : small_shares_(max_small_lead_bytes),
      large_shares_(max_large_lead_bytes),
      cache_(totals, frame_count, floor_frame_count),
      read_window_(large_link_settings),
      mirror_window_(large_link_settings),
      drive_window_(large_drive_settings),
      large_pacer_(totals.large_request_weight),
      written_(totals.written_bytes),
      released_(totals.released_bytes),
      small_writes_(totals.small_write_bytes),
      small_backlogs_(totals.small_backlog_count),
      background_(totals) {}

LatencyWindow::Settings ResourceScheduler::get_small_write_settings(bool is_journaling) {
  return is_journaling ? small_drive_settings : small_link_settings;
}

bool ResourceScheduler::tick(const SchedulerSample& sample, TimePoint now) {
  const Duration elapsed = now - std::exchange(tick_time_, now);
  const uint64_t written_bytes = sample.written_record_count * page_bytes;
  destage_job_.charge_step(written_bytes - written_.get_count());
  destage_job_.set_goal(sample.is_destage_urgent ? 1 : 0, now);
  written_.publish_count(written_bytes, elapsed);
  released_.publish_count(sample.released_record_count * page_bytes, elapsed);
  small_writes_.publish_count(small_write_bytes_, elapsed);
  small_backlogs_.publish_flag(sample.small_write_wait >= small_backlog_wait);
  if (!sample.is_journaling) {
    drive_window_.restart(large_drive_settings);  // The next takeover starts with a low rate.
  }
  // Frames return in large steps, so the rate follows the records written. The releases add the
  // partner's destage.
  bool has_published =
      cache_.tick(std::max(written_.get_bytes_per_second(), released_.get_bytes_per_second()), now);
  has_published |= large_pacer_.tick();
  has_published |=
      background_.tick(std::exchange(has_waited_, false), sample.drive_cost, elapsed, now);
  return has_published || small_backlogs_.get_term() > 0;
}

RequestClass ResourceScheduler::classify_request(RequestClass base_class, HostId host_id,
                                                 uint64_t cost_bytes, TimePoint now) {
  if (contains_class(large_classes, base_class)) {
    large_shares_.charge_host(host_id, cost_bytes, now);
    return base_class;
  }
  protection_end_time_ = now + small_request_retention;
  if (base_class != RequestClass::small_write) {
    return base_class;
  }
  small_shares_.charge_host(host_id, cost_bytes, now);
  return small_shares_.get_lead_fraction(host_id) > 0.5 ? RequestClass::excess_write : base_class;
}

Rank ResourceScheduler::compute_rank(RequestClass request_class, HostId host_id, Duration age,
                                     Duration backlog_wait, TimePoint now) const {
  if (!contains_class(large_classes, request_class)) {
    const bool is_excess = request_class == RequestClass::excess_write;
    return {.priority = age + small_request_priority - (is_excess ? max_lead_penalty : Duration())};
  }
  const Duration priority = age - backlog_wait + std::min(backlog_wait, max_backlog_priority) -
                            std::chrono::duration_cast<Duration>(
                                large_shares_.get_lead_fraction(host_id) * max_lead_penalty);
  return {.is_overdue = priority >= overdue_priority && now >= next_overdue_time_,
          .priority = priority};
}

void ResourceScheduler::begin_round(uint64_t free_frame_count, TimePoint now) {
  cache_.begin_round(free_frame_count, now);
  now_ = now;
  round_large_bytes_ = 0;
}

Decision ResourceScheduler::check_request(Demand& demand) {
  demand.rank.is_overdue &= now_ >= next_overdue_time_;
  if (!demand.has_started_slices && is_limited(demand)) {
    const Duration delay = demand.limiter->get_delay(demand.byte_count, now_, max_retry_delay);
    if (delay > Duration()) {
      return {WaitReason::volume_limit, delay};
    }
  }
  const Decision decision = check_resources(demand);
  has_waited_ |= decision.must_wait() && decision.reason != WaitReason::stalled_volume;
  return decision;
}

Decision ResourceScheduler::check_resources(const Demand& demand) {
  if (demand.has_started_slices) {
    return demand.must_finish ? Decision() : check_window(demand);
  }
  if (contains_class(write_classes, demand.request_class)) {
    if (const Decision decision = cache_.check_write(demand); decision.must_wait()) {
      return decision;
    }
  }
  if (demand.request_class == RequestClass::large_write && demand.is_journal_space_low &&
      !demand.rank.is_overdue) {
    return {WaitReason::journal_space, max_retry_delay};
  }
  const Decision decision = check_window(demand);
  return decision.must_wait() || !is_large(demand) ? decision : check_large_rate(demand);
}

Decision ResourceScheduler::check_window(const Demand& demand) {
  if (demand.is_journal_backlogged) {
    return {WaitReason::drives, max_retry_delay};
  }
  const LatencyWindow* window = find_window(demand);
  if (window == nullptr) {
    return {};
  }
  // A host within its share does not wait for the window that others have filled.
  const uint64_t factor = is_large(demand) || demand.is_penalized() ? 1 : 2;
  if (window->get_in_flight_bytes() >= factor * window->get_size_bytes()) {
    const bool uses_drives = demand.is_volume_journaling || window == &read_window_;
    return {uses_drives ? WaitReason::drives : WaitReason::mirror_link, max_retry_delay};
  }
  if (has_small_requests() && is_large(demand) && round_large_bytes_ >= slice_bytes) {
    return {WaitReason::cpu};
  }
  return {};
}

Decision ResourceScheduler::check_large_rate(const Demand& demand) {
  const bool is_journaled_write =
      demand.is_volume_journaling && demand.request_class == RequestClass::large_write;
  Decision decision;
  if (small_backlogs_.get_total() > 0 && !demand.rank.is_overdue) {
    decision = {
        WaitReason::small_requests,
        large_pacer_.get_delay(small_writes_.get_bytes_per_second() / small_bytes_per_large_byte,
                               demand.rank.priority, now_)};
  } else if (background_.has_late_job() && is_journaled_write &&
             demand.rank.priority < max_yielding_priority) {
    decision = {
        WaitReason::background_work,
        large_pacer_.get_delay(background_.get_cost_per_second() / background_cost_per_large_byte,
                               demand.rank.priority, now_)};
  } else if (demand.request_class == RequestClass::large_write) {
    large_pacer_.cancel_debt();
  }
  return decision.retry_delay > Duration() ? decision : Decision();
}

uint64_t ResourceScheduler::get_slice_bytes(const Demand& demand) const {
  const bool is_sliced = demand.request_class == RequestClass::large_write &&
                         has_small_requests() && !demand.must_finish;
  return is_sliced ? slice_bytes : UINT64_MAX;
}

void ResourceScheduler::charge_request(const Demand& demand, uint64_t deferred_bytes) {
  round_large_bytes_ += is_large(demand) ? demand.byte_count - deferred_bytes : 0;
  if (demand.has_started_slices) {
    return;
  }
  if (is_limited(demand)) {
    demand.limiter->charge_request(demand.byte_count);
  }
  if (contains_class(write_classes, demand.request_class)) {
    cache_.charge_write(demand);
  }
  if (contains_class(small_write_classes, demand.request_class)) {
    small_write_bytes_ += demand.byte_count;
  } else if (is_large(demand)) {
    large_pacer_.charge_request(demand.byte_count);
    next_overdue_time_ = demand.rank.is_overdue ? now_ + overdue_interval : next_overdue_time_;
  }
}

void ResourceScheduler::charge_refusal(const Demand& demand) {
  if (is_limited(demand)) {
    demand.limiter->charge_request(0);
  }
}

LatencyWindow* ResourceScheduler::find_window(const Demand& demand) {
  if (!is_large(demand)) {
    return contains_class(small_write_classes, demand.request_class) ? demand.small_write_window
                                                                     : nullptr;
  }
  const bool is_read = demand.request_class == RequestClass::large_read;
  if (!is_read && demand.is_volume_journaling) {
    return &drive_window_;
  }
  if (!has_small_requests()) {
    return nullptr;
  }
  return is_read ? &read_window_ : &mirror_window_;
}

}  // namespace dyad
