#include "controller/datapath/scheduler/cache_budget.h"

#include "common/base/limits.h"

namespace dyad {
namespace {

// Fractions of the cache that are free. The distances from the reserve give the last two tiers the
// weights 16 and 1.
constexpr double small_write_level = 0.01;
constexpr double reserve_fraction = 0.01;
constexpr double excess_write_level = 0.0325;
constexpr double large_write_level = 0.055;
constexpr double paced_fraction = 0.08;
constexpr double nearly_full_fraction = 0.015;
// A volume that cannot destage leaves this much of the cache to the others.
constexpr double stalled_volume_fraction = 0.25;

// Destage frees no frame of a batch before its end.
constexpr Duration max_batch_duration = 100ms;
// A claim lasts this long after its write was last offered.
constexpr Duration claim_retention = 150ms;
// Below the floor, an overdue large write restores one frame of it for each this many of its own.
constexpr uint64_t frames_per_restored_floor_frame = 4;

constexpr uint64_t large_request_frame_count = large_request_bytes / page_bytes;
constexpr Decision frame_shortage{WaitReason::cache_space, SharedPacer::max_retry_delay, true};

uint64_t scale_frame_count(uint64_t frame_count, double fraction) {
  return round_down(static_cast<uint64_t>(static_cast<double>(frame_count) * fraction),
                    large_request_frame_count);
}

uint64_t count_frames(const Demand& demand) {
  return std::max<uint64_t>(divide_round_up(demand.byte_count, page_bytes), 1);
}

}  // namespace

CacheBudget::CacheBudget(SchedulerTotals& totals, uint64_t frame_count, uint64_t floor_frame_count)
    : frame_count_(frame_count),
      floor_frame_count_(std::min(floor_frame_count, frame_count / 4)),
      paced_frame_count_(scale_frame_count(frame_count, paced_fraction)),
      nearly_full_frame_count_(scale_frame_count(frame_count, nearly_full_fraction)),
      tiers_{{{small_write_level * static_cast<double>(frame_count),
               SharedPacer(totals.cache_weights[0])},
              {excess_write_level * static_cast<double>(frame_count),
               SharedPacer(totals.cache_weights[1])},
              {large_write_level * static_cast<double>(frame_count),
               SharedPacer(totals.cache_weights[2])}}},
      claims_(totals.claim_count) {}

bool CacheBudget::tick(double destage_bytes_per_second, TimePoint now) {
  destage_bytes_per_second_ = destage_bytes_per_second;
  claims_.publish_flag(now < claim_.expiry_time);
  bool has_published = claims_.get_term() > 0;
  for (Tier& tier : tiers_) {
    has_published |= tier.pacer.tick();
  }
  return has_published;
}

void CacheBudget::begin_round(uint64_t free_frame_count, TimePoint now) {
  free_frame_count_ = free_frame_count;
  lowest_free_frame_count_ = std::min(lowest_free_frame_count_, free_frame_count);
  now_ = now;
}

CacheBudget::Tier& CacheBudget::get_tier(const Demand& demand) {
  if (demand.request_class == RequestClass::large_write) {
    return tiers_[2];
  }
  return tiers_[demand.is_penalized() ? 1 : 0];
}

bool CacheBudget::needs_short_batches(uint64_t free_frame_count) const {
  const double batch_frame_count =
      destage_bytes_per_second_ * Seconds(max_batch_duration).count() / page_bytes;
  return is_nearly_full(free_frame_count) ||
         free_frame_count < std::min(static_cast<uint64_t>(batch_frame_count), paced_frame_count_);
}

Decision CacheBudget::check_write(const Demand& demand) {
  if (demand.is_volume_stalled) {
    // A discard can remove the cause of the stall.
    const uint64_t kept_count =
        demand.request_class == RequestClass::zero
            ? nearly_full_frame_count_ / 2
            : static_cast<uint64_t>(static_cast<double>(frame_count_) * stalled_volume_fraction);
    if (free_frame_count_ < kept_count + count_frames(demand)) {
      return {WaitReason::stalled_volume};
    }
  }
  if (demand.volume_record_count <= std::max(frame_count_ / 8192, large_request_frame_count)) {
    return {};
  }
  if (demand.request_class == RequestClass::large_write) {
    if (demand.rank.is_overdue) {
      return check_overdue_write(demand);
    }
    large_write_frame_count_ = floor_frame_count_ + count_frames(demand);
    if (free_frame_count_ < large_write_frame_count_) {
      return frame_shortage;
    }
  }
  return check_rate(demand);
}

// It does not wait for the part of the floor that other writes have taken, and takes no more of it.
Decision CacheBudget::check_overdue_write(const Demand& demand) {
  const TimePoint priority_origin = now_ - demand.rank.priority;
  if (has_claim() && claim_.priority_origin < priority_origin) {
    return frame_shortage;
  }
  const uint64_t kept_floor_count =
      std::min(floor_frame_count_,
               lowest_free_frame_count_ + count_frames(demand) / frames_per_restored_floor_frame);
  if (free_frame_count_ >=
      std::max(nearly_full_frame_count_ / 4, kept_floor_count) + count_frames(demand)) {
    return {};
  }
  claim_ = {priority_origin, now_ + claim_retention};
  return frame_shortage;
}

Decision CacheBudget::check_rate(const Demand& demand) {
  Tier& tier = get_tier(demand);
  const bool is_claimed = has_claim() || claims_.get_total() > claims_.get_term();
  if (is_claimed && demand.request_class == RequestClass::large_write) {
    return frame_shortage;
  }
  if (!is_claimed && free_frame_count_ >= paced_frame_count_) {
    tier.pacer.cancel_debt();
    return {};
  }
  const uint64_t reserve_count =
      &tier == &tiers_.front() ? 0 : scale_frame_count(frame_count_, reserve_fraction);
  if (reserve_count > 0 && free_frame_count_ <= reserve_count) {
    return frame_shortage;
  }
  const double ratio = static_cast<double>(free_frame_count_ - reserve_count) /
                       (tier.level_frame_count - static_cast<double>(reserve_count));
  // The second term lets the rate rise from 0.
  const double base_rate = destage_bytes_per_second_ + tier.level_frame_count * page_bytes;
  // Both small tiers together take half.
  const double bytes_per_second =
      is_claimed ? destage_bytes_per_second_ / 4 : base_rate * ratio * ratio * ratio * ratio;
  const Duration delay = tier.pacer.get_delay(bytes_per_second, demand.rank.priority, now_);
  if (delay == Duration()) {
    return {};
  }
  return {WaitReason::cache_space, delay, is_nearly_full(free_frame_count_)};
}

void CacheBudget::charge_write(const Demand& demand) {
  get_tier(demand).pacer.charge_request(count_frames(demand) * page_bytes);
  free_frame_count_ = subtract_saturating(free_frame_count_, count_frames(demand));
  if (demand.request_class == RequestClass::large_write) {
    lowest_free_frame_count_ = free_frame_count_;
    if (now_ - demand.rank.priority <= claim_.priority_origin) {
      claim_ = {};
    }
  }
}

}  // namespace dyad
