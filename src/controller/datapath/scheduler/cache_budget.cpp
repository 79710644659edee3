#include "controller/datapath/scheduler/cache_budget.h"

#include "common/base/limits.h"

namespace dyad {
namespace {

constexpr double paced_fraction = 0.08;
constexpr double nearly_full_fraction = 0.015;
// A volume that cannot destage leaves this much of the cache to the others.
constexpr double stalled_volume_fraction = 0.25;

// A checkpoint frees many frames at once. Bulk writes get them over about this long, or their burst
// would delay small ones.
constexpr Duration release_smoothing_time = 10ms;
// Destage frees no frame of a batch before its end.
constexpr Duration max_batch_duration = 100ms;
// A claim outlasts a retry, which may wait at the partner for another write's 150 ms.
constexpr Duration claim_retention = 200ms;

constexpr uint64_t large_request_frame_count = large_request_bytes / page_bytes;

uint64_t scale_frame_count(uint64_t frame_count, double fraction) {
  return round_down(static_cast<uint64_t>(static_cast<double>(frame_count) * fraction),
                    large_request_frame_count);
}

uint64_t count_frames(const Demand& demand) {
  return std::max<uint64_t>(divide_round_up(demand.byte_count, page_bytes), 1);
}

}  // namespace

CacheBudget::CacheBudget(uint64_t frame_count, uint64_t floor_frame_count)
    : frame_count_(frame_count),
      floor_frame_count_(std::min(floor_frame_count, frame_count / 4)),
      paced_frame_count_(scale_frame_count(frame_count, paced_fraction)),
      free_frame_count_(frame_count) {}

void CacheBudget::begin_round(uint64_t free_frame_count, TimePoint now) {
  recently_freed_count_ *=
      release_smoothing_time / Seconds(release_smoothing_time + std::max(now - now_, Duration()));
  recently_freed_count_ +=
      static_cast<double>(subtract_saturating(free_frame_count, free_frame_count_));
  free_frame_count_ = free_frame_count;
  now_ = now;
  claim_ = now < claim_.expiry_time ? claim_ : Claim();
}

bool CacheBudget::must_stop_stalled_write(const Demand& demand) const {
  // A discard can remove the cause of the stall.
  const uint64_t kept_count =
      demand.request_class == RequestClass::zero
          ? scale_frame_count(frame_count_, nearly_full_fraction) / 2
          : static_cast<uint64_t>(static_cast<double>(frame_count_) * stalled_volume_fraction);
  return contains_class(write_classes, demand.request_class) &&
         free_frame_count_ < kept_count + count_frames(demand);
}

bool CacheBudget::is_paced(const Demand& demand) const {
  return contains_class(write_classes, demand.request_class) &&
         demand.volume_record_count > std::max(frame_count_ / 8192, large_request_frame_count);
}

double CacheBudget::get_headroom(double withheld_frame_count) const {
  return paced_frame_count_ == 0 ? ample_headroom
                                 : (static_cast<double>(free_frame_count_) - withheld_frame_count) /
                                       static_cast<double>(paced_frame_count_);
}

Decision CacheBudget::check_zone(const Demand& demand) const {
  const double withheld_count =
      static_cast<double>(claim_.due_frame_count) +
      (contains_class(bulk_classes, demand.request_class) ? recently_freed_count_ : 0);
  const Duration delay = compute_required_wait(demand.request_class, get_headroom(withheld_count)) -
                         demand.get_counted_wait();
  if (delay <= Duration() || !is_paced(demand)) {
    return {};
  }
  return {WaitReason::cache_space, std::min(delay, max_decision_delay),
          is_nearly_full(free_frame_count_)};
}

bool CacheBudget::is_contended() const {
  return compute_required_wait(RequestClass::excess_write, get_headroom(0)) > Duration();
}

bool CacheBudget::needs_claim(const Demand& demand) const {
  return demand.request_class == RequestClass::large_write && is_paced(demand) &&
         (free_frame_count_ < floor_frame_count_ + count_frames(demand) || is_behind_claim(demand));
}

// Between volumes the priority decides, or every write of a deep queue would precede the others.
// Within one the age does, since a write loses priority when a later one starts during its retry.
bool CacheBudget::is_behind_claim(const Demand& demand) const {
  return demand.volume_id == claim_.volume_id ? claim_.first_arrival_time < now_ - demand.age
                                              : claim_.zero_priority_time < now_ - demand.priority;
}

bool CacheBudget::claim_frames(const Demand& demand, bool is_due) {
  if (is_behind_claim(demand)) {
    return false;
  }
  claim_ = {.volume_id = demand.volume_id,
            .first_arrival_time = now_ - demand.age,
            .zero_priority_time = now_ - demand.priority,
            .expiry_time = now_ + claim_retention,
            .due_frame_count = is_due ? count_frames(demand) : 0};
  return is_due && free_frame_count_ >= count_frames(demand);
}

void CacheBudget::charge_write(const Demand& demand) {
  free_frame_count_ = subtract_saturating(free_frame_count_, count_frames(demand));
  if (demand.request_class == RequestClass::large_write && !is_behind_claim(demand)) {
    claim_ = {};
  }
}

bool CacheBudget::is_nearly_full(uint64_t free_frame_count) const {
  return free_frame_count <= scale_frame_count(frame_count_, nearly_full_fraction);
}

bool CacheBudget::needs_short_batches(uint64_t free_frame_count,
                                      double destage_bytes_per_second) const {
  const double batch_frame_count =
      destage_bytes_per_second * Seconds(max_batch_duration).count() / page_bytes;
  return is_nearly_full(free_frame_count) ||
         free_frame_count < std::min(static_cast<uint64_t>(batch_frame_count), paced_frame_count_);
}

}  // namespace dyad
