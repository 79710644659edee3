// One shard's view of the cache's free frames, which all shards of both controllers share. The last
// 8% of them are a headroom (headroom.h).
//
// Invariants:
// - A volume with almost no records waits for no other volume's destage.
// - Only a large write that has claimed them takes frames of the floor. So such a volume can
//   normally start a write of any size.
#pragma once

#include "controller/datapath/scheduler/demand.h"

namespace dyad {

class CacheBudget {
 public:
  // `floor_frame_count` frames are what the shards need to admit the largest write.
  CacheBudget(uint64_t frame_count, uint64_t floor_frame_count);

  void begin_round(uint64_t free_frame_count, TimePoint now);
  // Returns whether a volume that cannot destage must leave the free frames to the others.
  bool must_stop_stalled_write(const Demand& demand) const;
  Decision check_zone(const Demand& demand) const;
  // Returns whether small writes take so many frames that the excess ones are paced.
  bool is_contended() const;

  // Returns whether a large write would take frames of the floor, or is behind another's claim.
  bool needs_claim(const Demand& demand) const;
  // Makes large writes of a lower priority wait for it. With `is_due`, small writes also leave it
  // its frames. Returns whether it may take them now.
  bool claim_frames(const Demand& demand, bool is_due);
  void charge_write(const Demand& demand);

  // Returns whether writes are paced, so that destage must run whatever its threshold is.
  bool is_pacing_writes(uint64_t free_frame_count) const {
    return free_frame_count < std::max(2 * floor_frame_count_, paced_frame_count_);
  }
  bool is_nearly_full(uint64_t free_frame_count) const;
  // Returns whether the free frames may not last until an ordinary batch of destage ends.
  bool needs_short_batches(uint64_t free_frame_count, double destage_bytes_per_second) const;

 private:
  struct Claim {
    VolumeId volume_id = 0;
    TimePoint first_arrival_time = TimePoint::max();
    TimePoint zero_priority_time = TimePoint::max();  // Its priority is the time since then.
    TimePoint expiry_time = TimePoint::min();
    uint64_t due_frame_count = 0;
  };

  bool is_behind_claim(const Demand& demand) const;
  bool is_paced(const Demand& demand) const;
  double get_headroom(double withheld_frame_count) const;

  const uint64_t frame_count_;
  const uint64_t floor_frame_count_;
  const uint64_t paced_frame_count_;  // 0 in a cache that is too small to pace.
  TimePoint now_;
  uint64_t free_frame_count_;
  double recently_freed_count_ = 0;
  Claim claim_;
};

}  // namespace dyad
