// Follows the regions of the assignment, asks for more ahead of need, and empties and returns some
// while the pool has a shortage.
#pragma once

#include "controller/store/segments/unit_allocator.h"

namespace dyad {

// See PartitionProgress.
struct RegionRequest {
  uint32_t requested_count = 0;
  uint32_t optional_count = 0;
};

class RegionManager {
 public:
  RegionManager(StoreContext& context, UnitAllocator& units) : context_(context), units_(units) {}

  // It is cheap enough for a predicate.
  bool has_assignment_changed() const;
  void apply_assignment();

  // `required_count` is the number of free segments that the partition needs without any headroom.
  RegionRequest choose_request(uint64_t required_count);
  // Returns empty regions, and begins to drain another one if they are too few. It drains none with
  // a unit index that `collect_fixed_units` returns. This holder must have committed a root.
  // Returns whether more may follow in the present shortage.
  bool return_spare_regions(uint64_t required_count,
                            absl::FunctionRef<IntervalSet()> collect_fixed_units);
  // Gives the draining region back to the allocator, if fewer segments would be free without it.
  void end_unaffordable_drain(uint64_t min_free_count);
  const std::vector<Extent>& get_returned_regions() const { return returned_regions_; }

 private:
  bool can_spare_region(const Extent& region, uint64_t min_free_count) const;
  uint32_t count_missing_regions(uint64_t target_free_count) const;
  void begin_drain(const IntervalSet& fixed_units);
  void end_drain();
  uint64_t get_headroom_segment_count() const;
  uint64_t get_min_free_segment_count(uint64_t required_count) const;

  StoreContext& context_;
  UnitAllocator& units_;
  std::vector<Extent> regions_;  // As last assigned, with the returned ones.
  std::vector<Extent> returned_regions_;
  std::optional<Extent> draining_region_;
  DriveSet drives_;
  // It has returned regions, and asks for no headroom until it needs space again.
  bool has_shrunk_ = false;
  TimePoint retention_end_time_ = TimePoint::min();
};

}  // namespace dyad
