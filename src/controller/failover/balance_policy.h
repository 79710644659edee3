// Decides when this controller gives a partition to its partner because of load. It has no I/O.
//
// Invariants:
// - It proposes only a partition that this controller serves and that no operator has pinned, while
//   the array is redundant and nothing else is moving or is about to move.
// - A move was due in each of the last required_sample_count views.
// - A partition whose preferred slot has changed, for any cause, stays for rest_duration.
#pragma once

#include "common/config/store_edits.h"
#include "controller/control_plane/control_plane.h"

namespace dyad {

class BalancePolicy {
 public:
  static constexpr Duration sample_interval = 1s;
  static constexpr uint32_t required_sample_count = 3;
  static constexpr Duration rest_duration = 30s;

  // Nothing moves unless this controller's busiest thread is above `threshold_percent`.
  explicit BalancePolicy(uint32_t threshold_percent) : threshold_percent_(threshold_percent) {}

  // Call it once in each sample_interval. Returns the partition to move now.
  std::optional<PartitionId> choose_partition(const ArrayView& view, TimePoint now);

  // Returns whether the first invariant holds.
  static bool may_move(const ArrayView& view, PartitionId partition_id);

 private:
  struct PartitionHistory {
    uint32_t preferred_slot = 0;
    TimePoint rest_end_time = TimePoint::min();
  };

  void record_preferred_slots(const wire::StoreConfig& store, TimePoint now);
  std::optional<PartitionId> find_due_move(const ArrayView& view, TimePoint now) const;

  const uint32_t threshold_percent_;
  std::map<PartitionId, PartitionHistory> histories_;
  uint32_t due_sample_count_ = 0;
};

}  // namespace dyad
