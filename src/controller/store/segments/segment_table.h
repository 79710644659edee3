// A partition's segments: their allocation, their entries, and their space.
//
// Invariants, beside those of SegmentPool:
// - No unit is in two segments.
// - It writes and deallocates nothing, and returns no region, before this holder's first commit.
// - Its own segments may be freed despite a SegmentPin. Any other reader of one needs a
// SegmentHold.
// - A stream gets a segment only while the reserves of the more urgent ones stay free (S9). The
//   order is: segment table, map, moved blocks, destage and journal summaries, journal.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <set>

#include "controller/store/root/root_log.h"
#include "controller/store/segments/region_manager.h"
#include "controller/store/segments/release_queue.h"
#include "controller/store/segments/table_writer.h"
#include "controller/store/segments/victim_chooser.h"

namespace dyad {

// Free segments that only the named stream and more urgent ones may take. The table computes its
// own reserve.
struct SpaceReserves {
  uint32_t map_segment_count = 3;
  uint32_t moved_segment_count = 2;
  uint32_t destage_segment_count = 2;
  // The partition also asks for regions until this much is free above the reserves.
  uint64_t min_free_bytes = 0;
  // Of map_segment_count. Moved blocks may take them too, but they do not count as available.
  uint32_t shared_map_segment_count = 0;

  bool operator==(const SpaceReserves&) const = default;
};

// All figures are without parity.
struct SpaceUsage {
  uint64_t segment_bytes = 0;    // Of a new segment.
  uint64_t free_bytes = 0;       // Free in the durable root, and unpinned. With the reserves.
  uint64_t releasing_bytes = 0;  // It will be free after a root, and the end of some pins.
  uint64_t allocated_bytes = 0;  // Of the segments of all streams.
  uint64_t used_bytes = 0;       // Of the pages that count as live.
};

class SegmentTable final : public SegmentPool, public TableSectionSource {
 public:
  // `reader` reads through this table.
  SegmentTable(StoreContext& context, RootLog& roots, PageReader& reader);

  // Call it once, before anything else, with the chosen root's section. It reads nothing.
  void open(const TableSection& section);

  Task<SegmentLayout> allocate_segment(StreamKind stream) override;
  // Never waits. Right after opening, it has only the free units that the root lists.
  std::optional<SegmentLayout> try_allocate_segment(StreamKind stream);
  void extend_segment(SegmentId id, const SegmentContents& contents) override;
  void close_segment(SegmentId id) override;
  // An ID that is not loaded is released once it is, so a root may miss that release. One that is
  // already free is ignored.
  void release_segment(SegmentId id) override;
  void convert_segment(SegmentId id) override;
  // The segment must be loaded. A released one is ignored.
  void add_live_pages(SegmentId id, int32_t page_count) override;
  bool is_loaded(SegmentId id) const override { return catalog_->has_entry(id); }
  Task<> load_segment(SegmentId id) override;
  std::optional<SegmentLayout> find_layout(SegmentId id) const override;
  bool is_entry_lost(SegmentId id) const override { return catalog_->is_entry_lost(id); }
  void report_damage(const SegmentLayout& layout) override {
    request_evacuation(layout, EvacuationCause::damaged);
  }
  // It is stored, and ends with the segment's release. The journal's segments are ignored.
  void request_evacuation(const SegmentLayout& layout, EvacuationCause cause);

  // These wait for the whole table, which loads in the background.
  Task<> load_table();
  // Ascending, with the open ones and without the released ones.
  Task<std::vector<SegmentId>> list_segments(StreamKind stream);
  // Chooses a closed segment of the destage, moved or map stream that has no SegmentHold. Take one
  // to keep it from being chosen again.
  Task<std::optional<SegmentInfo>> choose_victim(VictimPolicy policy);

  bool is_table_loaded() const { return is_table_loaded_; }
  // The table must be loaded. Returns nullopt if the segment is free or released.
  std::optional<SegmentInfo> find_segment(SegmentId id) const;
  // Returns whether the segment is open, or has a SegmentHold.
  bool is_busy(SegmentId id) const { return open_ids_.contains(id) || hold_counts_.contains(id); }
  bool is_open(SegmentId id) const { return open_ids_.contains(id); }
  // Every segment's ID is below it.
  SegmentId get_id_limit() const { return catalog_->get_totals().id_limit; }

  // For a rebuild, which takes a unit, fills it, and then either replaces the column's unit or
  // returns the spare one. No root refers to a spare unit.
  std::optional<AllocationUnit> take_spare_unit(const SegmentLayout& layout, uint32_t column_index);
  // Returns false, and frees `unit`, unless the segment is closed and still has `layout`. The old
  // unit is reused as a released segment's would be.
  bool replace_unit(const SegmentLayout& layout, uint32_t column_index, const AllocationUnit& unit);
  // Returns whether the devices that one of `columns` could move to are full.
  bool lacks_spare_units(const SegmentLayout& layout, std::bitset<max_column_count> columns) const;
  // Returns how many units in use are on failed drives.
  uint64_t count_missing_units() const;
  void return_spare_unit(const AllocationUnit& unit);
  void end_degraded_table_segment() { writer_->end_degraded_segment(); }
  // Returns whether no device is left for a spare unit of the segment. While restriping is set,
  // such segments are evacuated into narrower ones.
  bool is_too_wide(SegmentId id) const { return units_->is_too_wide(catalog_->get_entry(id)); }
  void set_restriping(bool is_restriping) { units_->set_restriping(is_restriping); }

  void set_reserves(const SpaceReserves& reserves);
  bool is_waiting_for_segment(StreamKind stream) const { return waiting_streams_.contains(stream); }
  SpaceUsage get_usage() const;
  // Returns how much `stream` can allocate without waiting for a release or a grant, even if two
  // devices fail.
  uint64_t get_available_bytes(StreamKind stream) const;
  uint32_t get_used_unit_count(uint32_t drive_index) const {
    return catalog_->get_totals().used_unit_counts[drive_index];
  }
  uint64_t get_allocated_bytes(StreamKind stream) const;
  // While the pool has a shortage, one region at a time is drained: no unit is allocated in it, and
  // the collector moves its segments with VictimPolicy::evacuation. Then it is returned.
  bool is_evacuating() const {
    return units_->is_draining() || units_->is_restriping() || !evacuated_ids_.empty();
  }
  // `id` must be loaded.
  bool must_evacuate(SegmentId id) const { return units_->must_evacuate(catalog_->get_entry(id)); }
  // Also returns the regions that it can spare, if the pool has a shortage.
  PartitionProgress update_progress();

  bool does_section_fit() const override { return writer_->does_section_fit(); }
  std::string capture_section() const override;

 private:
  void add_holds(SegmentId id, int32_t hold_count) override;
  uint64_t begin_pin() override { return releases_.begin_pin(); }
  void end_pin(uint64_t token) override;

  uint64_t get_reserve_segment_count(StreamKind stream) const;
  uint64_t get_segment_bytes() const;
  size_t get_listed_unit_count() const;
  IntervalSet collect_journal_units() const;
  bool can_free_without_root(SegmentId id, const SegmentEntry& entry) const;
  void withhold_units(const SegmentLayout& layout);
  void queue_release(const SegmentLayout& layout);
  void signal_space_change();

  Task<> load_and_release_segment(SegmentId id);
  Task<> run_maintenance();
  Task<> scan_table();
  Task<> run_release_commits();
  Task<> run_space_updates();
  bool can_free_oldest_release() const;
  void free_id(SegmentId id);
  void free_released_segment(const SegmentLayout& layout);

  StoreContext& context_;
  RootLog& roots_;
  PageReader& reader_;
  std::optional<SegmentCatalog> catalog_;
  std::optional<UnitAllocator> units_;
  std::optional<RegionManager> regions_;
  std::optional<VictimChooser> victims_;
  SpaceReserves reserves_;

  IntervalSet free_ids_;                    // Before the scan ends, only some.
  absl::btree_set<SegmentId> journal_ids_;  // Likewise. With the summaries' segments.
  absl::flat_hash_set<SegmentId> open_ids_;
  absl::flat_hash_set<SegmentId> evacuated_ids_;  // They have an EvacuationCause.
  absl::flat_hash_map<SegmentId, int32_t> hold_counts_;
  ReleaseQueue releases_;
  absl::flat_hash_set<SegmentId> released_ids_;  // Those in `releases_`.
  // Of the first root that has each of the table's segments that this holder allocated.
  absl::flat_hash_map<SegmentId, uint64_t> table_capture_numbers_;
  uint64_t released_data_unit_count_ = 0;
  uint32_t unloaded_release_count_ = 0;

  bool is_table_needed_ = false;
  bool is_table_loaded_ = false;
  std::multiset<StreamKind> waiting_streams_;  // One for each allocation that waits.
  uint64_t space_change_count_ = 0;  // Of the events after which an allocation may succeed.

  std::optional<TableWriter> writer_;
  TaskGroup tasks_{context_.condition};
};

}  // namespace dyad
