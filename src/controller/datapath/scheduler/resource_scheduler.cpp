#include "controller/datapath/scheduler/resource_scheduler.h"

#include "common/base/limits.h"

namespace dyad {
namespace {

using enum RequestClass;

// The wait after which a large request goes before a new small one.
constexpr Duration small_request_priority = 200ms;
// What a host loses for being ahead of its share. It is bounded, because an open-loop host may need
// more than an equal share, and its queue would otherwise grow without limit.
constexpr Duration max_lead_penalty = 90ms;
constexpr uint64_t max_small_lead_bytes = 256 * kib;
constexpr uint64_t max_large_lead_bytes = 4 * mib;
constexpr size_t contended_queue_length = 8;
// A large request gains at most this much priority while it waits behind those of its own volume.
// Beyond that, volumes take turns, so that one deep queue does not set the wait of all others.
constexpr Duration max_backlog_priority = 150ms;

// A small request that is delayed this long is part of a backlog, most of which is in its host's
// own queue. A read that takes over small_request_retention waits for a faulty drive instead.
constexpr Duration small_backlog_wait = 10ms;
// Background jobs yield much earlier, since no host waits for them.
constexpr Duration contended_read_latency = 2ms;
// Destage yields later, since the data that it protects may have a single copy.
constexpr Duration destage_yield_wait = 40ms;
// Large requests wait up to this priority for a backlog, or for space on the drives.
constexpr Duration max_deferred_priority = 400ms;
// A bulk write that waits for the cache still gets (priority / full_share_priority)^2 of the spare
// rate, up to its class's maximum. At least min_spare_fraction of the rate that precedes it counts
// as spare.
constexpr Duration full_share_priority = 600ms;
constexpr double max_large_share = 0.75;
constexpr double max_excess_share = 0.25;
constexpr double min_spare_fraction = 0.25;
// A late job delays no request beyond this priority. Otherwise the queue of an open-loop load that
// the drives can carry would grow for as long as the job is late.
constexpr Duration max_yielding_priority = 100ms;

// Beside small requests, one loop iteration starts this much of large ones: about 50 us of work.
constexpr uint64_t slice_bytes = 64 * kib;
constexpr Duration small_request_retention = 1s;

constexpr LatencyWindow::Settings small_link_settings{10ms, 32 * kib, 512 * kib, true};
constexpr LatencyWindow::Settings large_link_settings{500us, 128 * kib, 128 * kib};
constexpr LatencyWindow::Settings small_drive_settings{60ms, 16 * kib, 64 * kib, true};
constexpr LatencyWindow::Settings large_drive_settings{2ms, 64 * kib, 64 * kib};
// Of the controller's destage, for each shard.
constexpr Duration first_window_duration = 10ms;

bool is_limited(const Demand& demand) {
  return demand.limiter != nullptr && contains_class(limited_classes, demand.request_class);
}

bool is_large(const Demand& demand) { return contains_class(large_classes, demand.request_class); }

double get_share(const Demand& demand) {
  const double ratio = Seconds(demand.priority) / full_share_priority;
  return std::min(ratio * std::max(ratio, 0.0),
                  is_large(demand) ? max_large_share : max_excess_share);
}

}  // namespace

ResourceScheduler::ResourceScheduler(SchedulerTotals& totals, uint64_t frame_count,
                                     uint64_t floor_frame_count)
    : cache_(frame_count, floor_frame_count),
      small_shares_(max_small_lead_bytes),
      large_shares_(max_large_lead_bytes),
      read_window_(large_link_settings),
      read_probe_(large_link_settings),
      link_windows_{LatencyWindow(small_link_settings), LatencyWindow(large_link_settings)},
      drive_windows_{LatencyWindow(small_drive_settings), LatencyWindow(large_drive_settings)},
      large_pacer_(totals.large_request_weight),
      excess_pacer_(totals.excess_write_weight),
      written_(totals.written_bytes),
      released_(totals.released_bytes),
      small_writes_(totals.small_write_bytes),
      small_backlogs_(totals.small_backlog_count),
      background_(totals) {}

bool ResourceScheduler::tick(const SchedulerSample& sample, TimePoint now) {
  const Duration elapsed = now - std::exchange(tick_time_, now);
  destage_job_.set_goal(sample.is_destage_urgent ? 1 : 0, now);
  written_.publish_count(sample.written_record_count * page_bytes, elapsed);
  released_.publish_count(sample.released_record_count * page_bytes, elapsed);
  // Frames return in large steps, so the rate follows the records written. The releases add the
  // partner's destage. A destage that yields could free more, and does so once bulk writes have
  // filled the cache.
  destage_bytes_per_second_ =
      std::max({written_.get_bytes_per_second(), released_.get_bytes_per_second(),
                sample.is_destage_yielding ? destage_bytes_per_second_ : 0});
  small_writes_.publish_count(small_write_bytes_, elapsed);
  const bool has_read_probe =
      read_probe_.get_in_flight_bytes() > 0 && now - read_probe_time_ < small_request_retention;
  const Duration read_latency = has_read_probe ? now - read_probe_time_ : 0ms;
  const Duration write_wait = sample.small_write_wait + drive_windows_[0].get_queueing_time() +
                              link_windows_[0].get_queueing_time();
  small_backlogs_.publish_flag(std::max(write_wait, read_latency) >= small_backlog_wait);
  background_.set_write_backlog(sample.is_journaling && write_wait >= destage_yield_wait);
  has_waited_ |= small_backlogs_.get_term() > 0 || read_latency >= contended_read_latency;
  drive_windows_[1].adopt_base_latency(drive_windows_[0]);
  if (!sample.is_journaling) {  // The next takeover starts with a rate that the drives have shown.
    drive_windows_[0].restart(static_cast<uint64_t>(written_.get_bytes_per_second() *
                                                    Seconds(first_window_duration).count()));
    drive_windows_[1].restart();
  }
  bool has_published = large_pacer_.tick();
  has_published |= excess_pacer_.tick();
  // Jobs also yield to a backlog on a core, so their shares must not be 0 while the drives idle.
  has_published |= background_.tick(std::exchange(has_waited_, false),
                                    sample.drive_cost + arrived_small_bytes_, elapsed, now);
  return has_published || small_backlogs_.get_term() > 0;
}

RequestClass ResourceScheduler::classify_request(RequestClass base_class, HostId host_id,
                                                 uint64_t cost_bytes, size_t queued_write_count,
                                                 TimePoint now) {
  if (contains_class(large_classes, base_class)) {
    large_shares_.charge_host(host_id, cost_bytes, now);
    return base_class;
  }
  protection_end_time_ = now + small_request_retention;
  arrived_small_bytes_ += cost_bytes;
  if (base_class != small_write) {
    return base_class;
  }
  small_shares_.charge_host(host_id, cost_bytes, now);
  if (queued_write_count >= contended_queue_length || cache_.is_contended()) {
    contention_end_time_ = now + small_request_retention;
  }
  // Without contention, a host that takes more than the others takes nothing from them.
  return now < contention_end_time_ && small_shares_.get_lead_fraction(host_id) > 0.5 ? excess_write
                                                                                      : base_class;
}

Duration ResourceScheduler::compute_priority(RequestClass request_class, HostId host_id,
                                             uint64_t cost_bytes, Duration age,
                                             Duration backlog_wait) const {
  if (!contains_class(large_classes, request_class)) {
    return age + small_request_priority - (request_class == excess_write ? max_lead_penalty : 0ms);
  }
  // The smallest large requests would otherwise get the least bandwidth for their queue depth.
  const Duration advantage = small_request_priority * static_cast<int64_t>(large_request_bytes) /
                             static_cast<int64_t>(cost_bytes);
  return age - backlog_wait + std::min(backlog_wait, max_backlog_priority) + advantage -
         std::chrono::duration_cast<Duration>(large_shares_.get_lead_fraction(host_id) *
                                              max_lead_penalty);
}

void ResourceScheduler::begin_round(uint64_t free_frame_count, TimePoint now) {
  cache_.begin_round(free_frame_count, now);
  now_ = now;
  round_large_bytes_ = 0;
}

Decision ResourceScheduler::check_request(const Demand& demand) {
  if (!demand.has_started_slices && is_limited(demand)) {
    const Duration delay = demand.limiter->get_delay(demand.byte_count, now_, max_decision_delay);
    if (delay > Duration()) {
      return {WaitReason::volume_limit, delay};
    }
  }
  const Decision decision = check_resources(demand);
  has_waited_ |= decision.reason == WaitReason::cache_space ||
                 decision.reason == WaitReason::journal_space ||
                 decision.reason == WaitReason::drives;
  return decision;
}

Decision ResourceScheduler::check_resources(const Demand& demand) {
  charged_pacer_ = nullptr;
  if (demand.has_started_slices) {
    return demand.must_finish ? Decision() : check_window(demand);
  }
  if (demand.is_volume_stalled && cache_.must_stop_stalled_write(demand)) {
    return {WaitReason::stalled_volume};
  }
  if (cache_.needs_claim(demand)) {
    constexpr Decision shortage{WaitReason::cache_space, max_decision_delay, true};
    const bool is_due =
        !check_share(demand, shortage, get_share(demand) * get_spare_rate()).must_wait();
    return cache_.claim_frames(demand, is_due) ? check_window(demand) : shortage;
  }
  const Decision decision = check_window(demand);
  if (decision.must_wait()) {
    return decision;
  }
  return contains_class(bulk_classes, demand.request_class) ? check_precedence(demand)
                                                            : cache_.check_zone(demand);
}

Decision ResourceScheduler::check_window(const Demand& demand) {
  const LatencyWindow* window = find_window(demand);
  if (window == nullptr) {
    return {};
  }
  // A host within its share does not wait for the window that others have filled.
  const bool leaves_half = demand.request_class == excess_write && demand.age < max_lead_penalty;
  if (window->get_in_flight_bytes() + demand.reserved_window_bytes >=
          window->get_size_bytes() / (leaves_half ? 2 : 1) &&
      (is_large(demand) || demand.has_volume_writes_in_flight)) {
    const bool uses_drives = demand.is_volume_journaling || window == &read_window_;
    return {uses_drives ? WaitReason::drives : WaitReason::mirror_link, max_decision_delay};
  }
  if (has_small_requests() && is_large(demand) && round_large_bytes_ >= slice_bytes) {
    return {WaitReason::cpu};
  }
  return {};
}

Decision ResourceScheduler::check_precedence(const Demand& demand) {
  if (is_large(demand) && small_backlogs_.get_total() > 0 &&
      demand.priority < max_deferred_priority) {
    return {WaitReason::small_requests, max_decision_delay};
  }
  if (const Decision decision = cache_.check_zone(demand); decision.must_wait()) {
    return check_share(demand, decision, get_share(demand) * get_spare_rate());
  }
  if (demand.request_class != large_write) {
    return {};
  }
  if (demand.get_counted_wait() <
      std::min(compute_required_wait(large_write, demand.drive_headroom), max_deferred_priority)) {
    return {WaitReason::journal_space, max_decision_delay};
  }
  if (demand.is_volume_journaling && background_.has_late_job() &&
      demand.priority < max_yielding_priority) {
    return check_share(demand, {WaitReason::background_work}, destage_bytes_per_second_ / 2);
  }
  return {};
}

Decision ResourceScheduler::check_share(const Demand& demand, Decision refusal,
                                        double bytes_per_second) {
  charged_pacer_ = is_large(demand) ? &large_pacer_ : &excess_pacer_;
  refusal.retry_delay = charged_pacer_->get_delay(bytes_per_second, demand.priority, now_);
  return refusal.retry_delay > Duration() ? refusal : Decision();
}

double ResourceScheduler::get_spare_rate() const {
  return std::max(destage_bytes_per_second_ - small_writes_.get_bytes_per_second(),
                  min_spare_fraction * destage_bytes_per_second_);
}

uint64_t ResourceScheduler::get_slice_bytes(const Demand& demand) const {
  // The frames of its later slices are not kept for it.
  const bool is_sliced = demand.request_class == large_write && has_small_requests() &&
                         !demand.must_finish && !cache_.needs_claim(demand);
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
  small_write_bytes_ += demand.request_class == small_write ? demand.byte_count : 0;
  if (charged_pacer_ != nullptr) {
    charged_pacer_->charge_request(demand.byte_count);
  }
}

void ResourceScheduler::charge_refusal(const Demand& demand) {
  if (is_limited(demand)) {
    demand.limiter->charge_request(0);
  }
}

LatencyWindow* ResourceScheduler::begin_read_probe(TimePoint now) {
  if (read_probe_.get_in_flight_bytes() > 0) {
    return nullptr;
  }
  read_probe_time_ = now;
  return &read_probe_;
}

LatencyWindow* ResourceScheduler::find_window(const Demand& demand) {
  if (demand.request_class == large_read) {
    return has_small_requests() ? &read_window_ : nullptr;
  }
  if (!contains_class(small_write_classes | large_classes, demand.request_class) ||
      !(demand.is_volume_journaling || has_small_requests())) {
    return nullptr;
  }
  WriteWindows& windows = demand.is_volume_journaling ? drive_windows_ : link_windows_;
  return &windows[is_large(demand) ? 1 : 0];
}

}  // namespace dyad
