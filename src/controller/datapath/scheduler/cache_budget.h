// Shares the frames that destage frees among the writes of all shards of both controllers.
//
// The free space is the one signal that all of them see. Within the last 8% of the cache, each tier
// of writes may start at the rate
//
//   destage rate * ((free space - reserve) / (the tier's level - reserve))^4
//
// So the free space settles where the tiers together take what destage frees, and what one tier
// does not use goes to the others. The reserve is for the first tier: small writes within their
// host's share. The second has the other small writes, and the third the large ones.
//
// Invariants:
// - A volume with almost no records waits for no other volume's destage.
// - Large writes leave a floor of frames, so that such a volume can start a write of any size.
// - An overdue large write that lacks frames claims them, and gets half of destage until it starts.
#pragma once

#include "controller/datapath/scheduler/demand.h"
#include "controller/datapath/scheduler/shared_values.h"

namespace dyad {

class CacheBudget {
 public:
  // `floor_frame_count` frames are what the shards need to admit the largest write.
  CacheBudget(SchedulerTotals& totals, uint64_t frame_count, uint64_t floor_frame_count);

  // Returns whether it must be called again even if the shard is idle.
  bool tick(double destage_bytes_per_second, TimePoint now);
  void begin_round(uint64_t free_frame_count, TimePoint now);
  Decision check_write(const Demand& demand);
  void charge_write(const Demand& demand);

  // Returns whether writes are paced, so that destage must run whatever its threshold is.
  bool is_pacing_writes(uint64_t free_frame_count) const {
    return free_frame_count < std::max(paced_frame_count_, large_write_frame_count_);
  }
  bool is_nearly_full(uint64_t free_frame_count) const {
    return free_frame_count <= nearly_full_frame_count_;
  }
  // Returns whether the free frames may not last until an ordinary batch of destage ends.
  bool needs_short_batches(uint64_t free_frame_count) const;

 private:
  struct Tier {
    double level_frame_count = 0;
    SharedPacer pacer;
  };

  // The overdue large write that gets frames first. The claim outlasts a retry by its host.
  struct FrameClaim {
    TimePoint priority_origin;  // The present time minus the write's priority.
    TimePoint expiry_time = TimePoint::min();
  };

  Tier& get_tier(const Demand& demand);
  bool has_claim() const { return now_ < claim_.expiry_time; }
  Decision check_overdue_write(const Demand& demand);
  Decision check_rate(const Demand& demand);

  const uint64_t frame_count_;
  const uint64_t floor_frame_count_;
  const uint64_t paced_frame_count_;  // 0 in a cache that is too small to pace.
  const uint64_t nearly_full_frame_count_;
  std::array<Tier, 3> tiers_;
  double destage_bytes_per_second_ = 0;
  TimePoint now_;
  uint64_t free_frame_count_ = 0;
  uint64_t large_write_frame_count_ = 0;  // The free frames that the latest large write needed.
  uint64_t lowest_free_frame_count_ = 0;  // Since the last large write started.
  FrameClaim claim_;
  SharedSum claims_;
};

}  // namespace dyad
