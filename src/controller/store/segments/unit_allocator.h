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

#include <absl/functional/function_ref.h>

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
  // Returns the first unit's index, and that after the last.
  std::pair<uint32_t, uint32_t> get_unit_range(const Extent& region) const;
  uint64_t count_free_region_units(const Extent& region) const;
  bool is_region_free(const Extent& region) const;

  // The free units of a draining region still count as free, but are not taken. The scan must have
  // ended.
  void begin_drain(const Extent& region);
  void end_drain();
  bool is_draining() const { return draining_range_.first < draining_range_.second; }
  uint64_t get_drain_count() const { return drain_count_; }
  // A segment has got an EvacuationCause, which counts as a drain.
  void note_evacuation() { ++drain_count_; }
  // While it is set, the segments that are too wide are evacuated too. Setting it counts as a
  // drain.
  void set_restriping(bool is_restriping);
  bool is_restriping() const { return is_restriping_; }
  // Returns whether the entry has more columns than there are devices in use.
  bool is_too_wide(const SegmentEntry& entry) const { return entry.data_width > get_data_width(); }
  bool must_evacuate(const SegmentEntry& entry) const;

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
  // Returns whether such devices exist, and none has a free unit.
  bool are_spare_devices_full(const SegmentLayout& layout, uint32_t column_index) const;
  // Call it when a unit leaves an entry, and with -1 when a withheld one enters an entry.
  void add_withheld_unit(const AllocationUnit& unit, int32_t unit_count);
  void free_withheld_unit(const AllocationUnit& unit);

  // Of the segments that the drives which have not failed allow. It is 0 if they allow none.
  uint32_t get_data_width() const { return get_capacity().data_width; }
  // The same once two devices have failed.
  uint32_t get_degraded_data_width() const { return get_capacity().degraded_data_width; }
  uint64_t get_free_segment_count() const { return get_capacity().segment_count; }
  // Returns how many segments stay free until two devices have failed, whichever they are. Reserves
  // are counted against this (S9).
  uint64_t get_assured_segment_count() const { return get_capacity().assured_segment_count; }
  // The same, with `removed_unit_count` fewer free units on each drive.
  uint64_t count_assured_segments(uint64_t removed_unit_count) const;
  // Call it after a change of the drives or of the used units.
  void invalidate_capacity() { capacity_.reset(); }

  // Deallocates freed units that have not been reused for a while. While the drives' file system
  // is nearly full, it retains none, and also deallocates those that earlier holders freed. It
  // never ends.
  Task<> run_deallocations();

 private:
  struct Drive {
    IntervalSet backed_units;  // Free, and written since they were last deallocated.
    IntervalSet unbacked_units;
    // An earlier holder or a drain may have left data in the unbacked units from this one on.
    uint32_t first_unswept_index = 0;
    IntervalSet draining_units;
    std::optional<IntervalSet> known_units{std::in_place};  // Empty once the scan has ended.
    uint64_t withheld_count = 0;
    uint64_t min_backed_count = 0;  // In the present deallocation period.
    bool is_deallocating = false;

    uint64_t count_free_units(uint32_t begin, uint32_t end) const {
      return backed_units.count_values(begin, end) + unbacked_units.count_values(begin, end) +
             draining_units.count_values(begin, end);
    }
  };
  struct Capacity {
    uint32_t data_width = 0;
    uint32_t degraded_data_width = 0;
    uint64_t segment_count = 0;
    uint64_t assured_segment_count = 0;
  };
  struct DeviceCandidate {
    uint32_t device_index = 0;
    uint64_t free_count = 0;
    std::optional<uint32_t> drive_index;  // The one with the most free units, if any is known.
    uint64_t tie_breaker = 0;
  };

  bool is_draining_unit(uint32_t unit_index) const {
    return unit_index >= draining_range_.first && unit_index < draining_range_.second;
  }
  uint32_t get_device_index(uint32_t drive_index) const;
  uint64_t count_free_units(uint32_t drive_index) const;
  // Returns the devices that have a drive in use, those with the most free units first.
  std::vector<DeviceCandidate> list_devices(bool includes_suspects,
                                            uint64_t removed_unit_count = 0) const;
  uint32_t choose_column_count(size_t device_count) const;
  // Removes the first two, less those that have failed, but leaves enough for a segment.
  std::span<const DeviceCandidate> remove_largest_devices(
      std::span<const DeviceCandidate> devices) const;
  uint64_t count_segments(std::span<const DeviceCandidate> devices) const;
  uint64_t count_best_segments(
      std::vector<DeviceCandidate> devices,
      absl::FunctionRef<uint64_t(std::span<const DeviceCandidate>)> count) const;
  bool has_other_column(const SegmentLayout& layout, uint32_t column_index,
                        uint32_t device_index) const;
  bool has_failed_drive(uint32_t device_index) const;
  const Capacity& get_capacity() const;
  AllocationUnit take_unit(uint32_t drive_index);
  Task<> deallocate_free_units(uint32_t drive_index, bool is_space_scarce);
  // The units from `begin` to `end` are free, and in no set until the task ends.
  Task<> deallocate_range(uint32_t drive_index, uint32_t begin, uint32_t end);

  StoreContext& context_;
  const TableTotals& totals_;
  IntervalSet region_units_;
  std::array<Drive, drive_count> drives_;
  std::pair<uint32_t, uint32_t> draining_range_;
  uint64_t drain_count_ = 0;
  bool is_restriping_ = false;
  uint32_t scanned_drive_count_ = 0;
  mutable std::optional<Capacity> capacity_;
  TaskGroup deallocations_{context_.condition};
};

}  // namespace dyad
