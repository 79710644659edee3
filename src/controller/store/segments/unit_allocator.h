// The free units of a partition's regions. A segment is formed when it is allocated, from the
// devices that are healthy then, and a free segment is only its units.
//
//   unknown -> free -> used -> withheld -> free
//
// Invariants:
// - A unit is in a free set only if no entry, choosable root or pin refers to it (S7).
// - Until a drive's scan ends, its free sets have only units that the root listed or that this
//   holder freed. The free counts are exact throughout.
#pragma once

#include "controller/store/runtime/store_context.h"
#include "controller/store/segments/interval_set.h"
#include "controller/store/segments/table_format.h"

namespace dyad {

class UnitAllocator {
 public:
  // `totals` is the catalog's, and so has the present number of used units.
  UnitAllocator(StoreContext& context, const TableTotals& totals);

  void add_region(const Extent& region);
  void remove_region(const Extent& region);
  bool is_region_free(const Extent& region) const;

  // The scan: call mark_known for the units of every entry, then end_scan for every drive.
  void add_listed_units(std::span<const PackedUnit> units);
  void mark_known(PackedUnit unit);
  void end_scan(uint32_t drive_index);
  std::vector<PackedUnit> list_free_units(size_t max_drive_unit_count) const;

  // Returns a layout without an ID, whose units the caller puts into an entry. It is narrower than
  // the healthy devices allow only if no more of them have a free unit.
  std::optional<SegmentLayout> take_segment_units();
  // Returns a withheld unit on a device that has no other column of `layout`.
  std::optional<AllocationUnit> take_spare_unit(const SegmentLayout& layout, uint32_t column_index);
  // Call it when a unit leaves an entry, and with -1 when a withheld one enters an entry.
  void add_withheld_unit(const AllocationUnit& unit, int32_t unit_count);
  void free_withheld_unit(const AllocationUnit& unit);

  // Of the segments that the drives which have not failed allow. It is 0 if they allow none.
  uint32_t get_data_width() const { return get_capacity().data_width; }
  // With `removed_unit_count` fewer free units on each drive.
  uint64_t count_free_segments(uint64_t removed_unit_count) const;
  uint64_t get_free_segment_count() const { return get_capacity().segment_count; }
  // Call it after a change of the drives or of the used units.
  void invalidate_capacity() { capacity_.reset(); }

  // Deallocates freed units that have not been reused for a while. It never ends.
  Task<> run_deallocations();

 private:
  struct Drive {
    IntervalSet backed_units;  // Free, and written since they were last deallocated.
    IntervalSet unbacked_units;
    std::optional<IntervalSet> known_units{std::in_place};  // Empty once the scan has ended.
    uint64_t withheld_count = 0;
    uint64_t min_backed_count = 0;  // In the present deallocation period.
    bool is_deallocating = false;
  };
  struct Capacity {
    uint32_t data_width = 0;
    uint64_t segment_count = 0;
  };
  struct DeviceCandidate {
    uint32_t device_index = 0;
    uint64_t free_count = 0;
    std::optional<uint32_t> drive_index;  // The one with the most free units, if any is known.
    uint64_t tie_breaker = 0;
  };

  std::pair<uint32_t, uint32_t> get_unit_range(const Extent& region) const;
  uint32_t get_device_index(uint32_t drive_index) const;
  uint64_t count_free_units(uint32_t drive_index) const;
  // Returns the devices that have a drive in use, those with the most free units first.
  std::vector<DeviceCandidate> list_devices(bool includes_suspects,
                                            uint64_t removed_unit_count = 0) const;
  uint32_t choose_column_count(size_t device_count) const;
  const Capacity& get_capacity() const;
  AllocationUnit take_unit(uint32_t drive_index);
  Task<> deallocate_units(uint32_t drive_index, uint64_t unit_count);

  StoreContext& context_;
  const TableTotals& totals_;
  IntervalSet region_units_;
  std::array<Drive, drive_count> drives_;
  uint32_t scanned_drive_count_ = 0;
  bool has_backed_surplus_ = false;
  mutable std::optional<Capacity> capacity_;
  TaskGroup deallocations_{context_.condition};
};

}  // namespace dyad
