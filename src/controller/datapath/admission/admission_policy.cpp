#include "controller/datapath/admission/admission_policy.h"

#include <utility>

#include "common/base/check.h"
#include "common/base/limits.h"

namespace dyad {
namespace {

// The bands of free space end at these fractions of the cache.
constexpr uint64_t small_band_end_permille = 15;
constexpr uint64_t bulk_band_end_permille = 55;
// A volume that cannot destage leaves this much of the cache to the others.
constexpr uint64_t stalled_volume_free_permille = 250;

// Small writes that take all of destage still leave bulk writes one byte for this many of theirs.
constexpr uint64_t small_bytes_per_guaranteed_byte = 8;
// While data has a single copy, bulk writes get one byte for this many that are written home.
constexpr double destaged_bytes_per_bulk_byte = 2;
// The destage budget yields to a request of this priority. Otherwise the queue of an open-loop load
// that the drives can carry would grow for as long as data has a single copy.
constexpr Duration max_destage_paced_priority = 100ms;

// No rate delays a bulk write of this priority. It exceeds max_backlog_priority, so that a deep
// queue alone makes no large write overdue.
constexpr Duration overdue_priority = 400ms;
// A frame claim lasts this long after its write was last offered.
constexpr Duration frame_claim_retention = 150ms;
// The fraction of destage that small writes get during a frame claim.
constexpr double small_share_during_claim = 0.5;

// Below the floor, an overdue large write restores one frame of it for each this many of its own.
constexpr uint64_t frames_per_restored_floor_frame = 4;

// Beside small requests, one loop iteration starts this much of large ones: about 50 us of work.
constexpr uint64_t slice_bytes = 64 * kib;

constexpr Duration link_target_latency = 500us;
constexpr Duration drive_target_latency = 2ms;
// The backlog of an open-loop host after a takeover looks like a flood. It must drain faster than
// the host writes, also while the drives are slow.
constexpr uint64_t min_drive_flood_window_bytes = mib;
// The time constant of the rates of destage. It spans several batches.
constexpr Duration rate_time_constant = 200ms;
// Rates and free space change without an event on this shard.
constexpr Duration max_retry_delay = 2ms;

constexpr uint64_t bulk_threshold_frame_count = bulk_threshold_bytes / page_bytes;

// The result is 0 for a cache that is too small to pace.
uint64_t compute_band_limit(uint64_t frame_count, uint64_t permille) {
  return round_down(frame_count * permille / 1000, bulk_threshold_frame_count);
}

uint64_t count_frames(const AdmissionRequest& request) {
  return std::max<uint64_t>(divide_round_up(request.byte_count, page_bytes), 1);
}

bool is_limited(const AdmissionRequest& request) {
  return request.limiter != nullptr && contains_class(limited_classes, request.request_class);
}

AdmissionDecision check_bucket(const TokenBucket& bucket, DelayCause cause) {
  const Duration delay = bucket.get_delay(max_retry_delay);
  return {delay > Duration() ? cause : DelayCause::none, delay};
}

}  // namespace

bool AdmissionRequest::is_overdue() const { return priority >= overdue_priority; }

uint64_t AdmissionPolicy::Contribution::publish(uint64_t new_value, std::atomic<uint64_t>& sum) {
  const uint64_t change = new_value - std::exchange(value, new_value);  // Modulo 2^64.
  return sum.fetch_add(change, std::memory_order_relaxed) + change;
}

void AdmissionPolicy::RateEstimate::update(uint64_t count, std::atomic<uint64_t>& sum,
                                           Duration elapsed) {
  const uint64_t previous_count = std::exchange(total_count, contribution.publish(count, sum));
  const auto new_bytes = static_cast<double>((total_count - previous_count) * page_bytes);
  bytes_per_second = (bytes_per_second * Seconds(rate_time_constant).count() + new_bytes) /
                     Seconds(rate_time_constant + elapsed).count();
}

void AdmissionPolicy::WriteBudget::update_share(uint64_t queued_bytes, std::atomic<uint64_t>& sum) {
  const uint64_t total_bytes = demand.publish(queued_bytes + std::exchange(started_bytes, 0), sum);
  // A shard without demand may get some before the next tick.
  share = static_cast<double>(demand.value + bulk_threshold_bytes) /
          static_cast<double>(total_bytes + bulk_threshold_bytes);
}

AdmissionPolicy::AdmissionPolicy(AdmissionTotals& totals, uint64_t frame_count,
                                 uint64_t floor_frame_count)
    : totals_(totals),
      frame_count_(frame_count),
      floor_frame_count_(std::min(floor_frame_count, frame_count / 4)),
      small_{.band{0, compute_band_limit(frame_count, small_band_end_permille)}},
      bulk_{.band{small_.band.end_frame_count,
                  compute_band_limit(frame_count, bulk_band_end_permille)}},
      read_window_(link_target_latency),
      mirror_window_(link_target_latency),
      drive_window_(drive_target_latency),
      drive_flood_window_(drive_target_latency) {}

bool AdmissionPolicy::tick(const AdmissionSample& sample, TimePoint now) {
  const Duration elapsed = now - std::exchange(tick_time_, now);
  written_.update(sample.written_record_count, totals_.written_record_count, elapsed);
  released_.update(sample.released_record_count, totals_.released_record_count, elapsed);
  small_.update_share(sample.queued_small_write_bytes, totals_.small_demand_bytes);
  bulk_.update_share(sample.queued_bulk_write_bytes, totals_.bulk_demand_bytes);
  has_single_copy_data_ = single_copy_.publish(sample.has_single_copy_data ? 1 : 0,
                                               totals_.single_copy_shard_count) > 0;
  is_journal_space_urgent_ = sample.is_journal_space_urgent;
  const uint64_t claim_count = now < frame_claim_.expiry_time ? 1 : 0;
  has_other_shard_claim_ =
      claiming_.publish(claim_count, totals_.claiming_shard_count) > claim_count;
  if (!sample.is_journaling) {
    drive_window_.restart();  // The next takeover starts with a low rate.
    drive_flood_window_.restart();
  }
  check_invariants();
  return small_.demand.value + bulk_.demand.value + single_copy_.value + claiming_.value > 0;
}

void AdmissionPolicy::begin_round(uint64_t free_frame_count, TimePoint now) {
  free_frame_count_ = free_frame_count;
  lowest_free_frame_count_ = std::min(lowest_free_frame_count_, free_frame_count);
  now_ = now;
  round_large_bytes_ = 0;
}

AdmissionDecision AdmissionPolicy::check_request(const AdmissionRequest& request) {
  if (request.has_started_slices) {
    return request.is_about_to_expire ? AdmissionDecision() : check_window(request);
  }
  if (is_limited(request)) {
    const Duration delay = request.limiter->get_delay(request.byte_count, now_, max_retry_delay);
    if (delay > Duration()) {
      return {DelayCause::volume_limit, delay};
    }
  }
  if (contains_class(write_classes, request.request_class)) {
    if (const AdmissionDecision decision = check_cache(request);
        decision.cause != DelayCause::none) {
      return decision;
    }
  }
  if (request.request_class == RequestClass::large_write && request.is_journal_space_low &&
      !request.is_overdue()) {
    return {DelayCause::journal_space, max_retry_delay};
  }
  const AdmissionDecision decision = check_window(request);
  const bool competes_with_destage =
      request.is_volume_journaling &&
      contains_class(bulk_classes & write_classes, request.request_class);
  return decision.cause == DelayCause::none && competes_with_destage ? check_destage(request)
                                                                     : decision;
}

uint64_t AdmissionPolicy::get_slice_bytes(const AdmissionRequest& request) const {
  const bool is_sliced = request.request_class == RequestClass::large_write &&
                         has_small_requests() && !request.is_about_to_expire;
  return is_sliced ? slice_bytes : UINT64_MAX;
}

AdmissionDecision AdmissionPolicy::check_cache(const AdmissionRequest& request) {
  if (request.is_volume_stalled) {
    // A discard can remove the cause of the stall.
    const uint64_t min_free_count = request.request_class == RequestClass::zero
                                        ? small_.band.end_frame_count / 2
                                        : frame_count_ * stalled_volume_free_permille / 1000;
    if (free_frame_count_ < min_free_count + count_frames(request)) {
      return {DelayCause::stalled_volume, max_retry_delay};
    }
  }
  // A volume that has almost no records waits for no other volume's destage.
  if (request.volume_record_count <= std::max(frame_count_ / 8192, bulk_threshold_frame_count)) {
    return {};
  }
  if (contains_class(bulk_classes, request.request_class) && request.is_overdue()) {
    return check_overdue_write(request);
  }
  // If this volume stalls later, the others can still start a write of any size.
  if (request.request_class == RequestClass::large_write) {
    large_write_frame_count_ = floor_frame_count_ + count_frames(request);
    if (free_frame_count_ < large_write_frame_count_) {
      return {DelayCause::cache_full, max_retry_delay};
    }
  }
  return check_cache_budget(request);
}

AdmissionDecision AdmissionPolicy::check_overdue_write(const AdmissionRequest& request) {
  const TimePoint priority_origin = now_ - request.priority;
  if (has_frame_claim() && frame_claim_.priority_origin < priority_origin) {
    return {DelayCause::cache_full, max_retry_delay};
  }
  // Small writes keep the last quarter of their band.
  const bool is_large = request.request_class == RequestClass::large_write;
  const uint64_t kept_floor_count =
      std::min(floor_frame_count_,
               lowest_free_frame_count_ + count_frames(request) / frames_per_restored_floor_frame);
  const uint64_t min_free_count =
      std::max(small_.band.end_frame_count / 4, is_large ? kept_floor_count : 0);
  if (free_frame_count_ >= min_free_count + count_frames(request)) {
    return {};
  }
  if (is_large) {
    frame_claim_ = {priority_origin, now_ + frame_claim_retention};
  }
  return {DelayCause::cache_full, max_retry_delay};
}

AdmissionDecision AdmissionPolicy::check_cache_budget(const AdmissionRequest& request) {
  WriteBudget& budget = get_budget(request);
  const bool yields_to_claim =
      (has_frame_claim() || has_other_shard_claim_) && !request.is_overdue();
  if (yields_to_claim && &budget == &bulk_) {
    return {DelayCause::cache_full, max_retry_delay};
  }
  if (!yields_to_claim && free_frame_count_ >= budget.band.end_frame_count) {
    budget.bucket.cancel_debt();
    return {};
  }
  const double bytes_per_second = yields_to_claim ? small_share_during_claim * get_destage_rate()
                                                  : compute_cache_rate(budget.band);
  budget.bucket.refill(budget.share * bytes_per_second, now_);
  if (&budget == &bulk_ && guaranteed_bulk_bytes_ > 0) {
    return {};
  }
  if (free_frame_count_ <= budget.band.start_frame_count) {
    return {DelayCause::cache_full, max_retry_delay};
  }
  return check_bucket(budget.bucket, DelayCause::cache_budget);
}

// One band per second lets the rate rise from 0.
double AdmissionPolicy::compute_cache_rate(const Band& band) const {
  const uint64_t band_bytes = (band.end_frame_count - band.start_frame_count) * page_bytes;
  const double middle_rate = get_destage_rate() + static_cast<double>(band_bytes);
  return middle_rate *
         static_cast<double>(subtract_saturating(free_frame_count_, band.start_frame_count)) /
         static_cast<double>(band.end_frame_count - free_frame_count_);
}

AdmissionDecision AdmissionPolicy::check_window(const AdmissionRequest& request) {
  if (request.is_journal_backlogged) {
    return {DelayCause::window, max_retry_delay};
  }
  const BulkWindow* window = find_window(request);
  if (window == nullptr) {
    return {};
  }
  uint64_t size_bytes = window->get_size_bytes();
  if (window == &drive_flood_window_) {
    size_bytes = std::max(size_bytes, min_drive_flood_window_bytes);
  } else if (window == &drive_window_) {
    size_bytes = std::max(static_cast<uint64_t>(bulk_.share * static_cast<double>(size_bytes)),
                          bulk_threshold_bytes);
  }
  if (window->get_in_flight_bytes() >= size_bytes) {
    return {DelayCause::window, max_retry_delay};
  }
  if (has_small_requests() && contains_class(large_classes, request.request_class) &&
      round_large_bytes_ >= slice_bytes) {
    return {DelayCause::round_full};
  }
  if (window != &drive_window_) {
    return {};
  }
  // One write can exceed this shard's part of the window. The shard then leaves a gap after it.
  // Beside another shard's deep queue its share is so small that the gap would last for seconds.
  if (request.is_overdue()) {
    drive_bucket_.cancel_debt();
  }
  drive_bucket_.refill(bulk_.share * drive_window_.get_bytes_per_second(), now_);
  return check_bucket(drive_bucket_, DelayCause::window);
}

AdmissionDecision AdmissionPolicy::check_destage(const AdmissionRequest& request) {
  if ((!has_single_copy_data_ && !is_journal_space_urgent_) ||
      request.priority >= max_destage_paced_priority) {
    destage_bucket_.cancel_debt();
  }
  destage_bucket_.refill(bulk_.share * written_.bytes_per_second / destaged_bytes_per_bulk_byte,
                         now_);
  return check_bucket(destage_bucket_, DelayCause::destage_budget);
}

void AdmissionPolicy::charge_request(const AdmissionRequest& request, uint64_t deferred_bytes) {
  const uint64_t started_bytes = request.byte_count - deferred_bytes;
  round_large_bytes_ += contains_class(large_classes, request.request_class) ? started_bytes : 0;
  if (find_window(request) == &drive_window_) {
    drive_bucket_.charge(std::min(started_bytes, drive_window_.get_size_bytes()));
  }
  if (request.has_started_slices) {
    return;
  }
  if (is_limited(request)) {
    request.limiter->charge_request(request.byte_count);
  }
  if (!contains_class(write_classes, request.request_class)) {
    return;
  }
  const uint64_t frame_bytes = count_frames(request) * page_bytes;
  WriteBudget& budget = get_budget(request);
  budget.started_bytes += frame_bytes;
  if (!budget.bucket.has_debt()) {  // Otherwise the write was exempt from the budget.
    budget.bucket.charge(frame_bytes);
  }
  free_frame_count_ = subtract_saturating(free_frame_count_, count_frames(request));
  if (&budget == &small_) {
    guaranteed_bulk_bytes_ =
        std::min<int64_t>(guaranteed_bulk_bytes_ +
                              static_cast<int64_t>(frame_bytes / small_bytes_per_guaranteed_byte),
                          page_bytes);
    return;
  }
  if (request.request_class == RequestClass::large_write) {
    lowest_free_frame_count_ = free_frame_count_;
    if (now_ - request.priority <= frame_claim_.priority_origin) {
      frame_claim_ = {};
    }
  }
  guaranteed_bulk_bytes_ =
      std::max<int64_t>(guaranteed_bulk_bytes_, 0) - static_cast<int64_t>(frame_bytes);
  if (request.is_volume_journaling) {
    destage_bucket_.charge(frame_bytes);
  }
}

void AdmissionPolicy::charge_refusal(const AdmissionRequest& request) {
  if (is_limited(request)) {
    request.limiter->charge_request(0);
  }
}

BulkWindow* AdmissionPolicy::find_window(const AdmissionRequest& request) {
  if (!contains_class(bulk_classes, request.request_class)) {
    return nullptr;
  }
  const bool is_read = request.request_class == RequestClass::large_read;
  if (!is_read && request.is_volume_journaling) {
    return request.request_class == RequestClass::flood_write ? &drive_flood_window_
                                                              : &drive_window_;
  }
  if (now_ >= protection_end_time_) {
    return nullptr;
  }
  return is_read ? &read_window_ : &mirror_window_;
}

void AdmissionPolicy::check_invariants() const {
  DCHECK_LE(small_.share, 1.0);
  DCHECK_LE(bulk_.share, 1.0);
  DCHECK_LE(guaranteed_bulk_bytes_, int64_t{page_bytes});
}

}  // namespace dyad
