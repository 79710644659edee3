// Finds the sectors of one served volume that give media errors.
//
// It keeps no list. A sector is lost if the cache lacks it, and the map says so or points to a page
// that cannot be reconstructed. So every holder finds the same ones, however many they are. It
// reads only the map, and the pages in segments that are damaged or abandoned.
#pragma once

#include "controller/control_plane/lost_ranges.h"
#include "controller/store/reads/stored_volume.h"
#include "controller/store/rebuild/maintenance_state.h"
#include "controller/store/segments/segment_table.h"

namespace dyad {

class LostBlockFinder {
 public:
  LostBlockFinder(const BlockServices& services, SegmentTable& table, MaintenanceState& state,
                  StoredVolume& volume)
      : services_(services), table_(table), state_(state), volume_(volume) {}

  // Call it once the partition is open.
  void open();
  void answer_query(LostRangeQuery query);

  // The next count begins at once.
  void request_count();
  bool is_count_pending() const { return counted_request_count_ != request_count_; }
  // As of the last count, or of the hosts' reads if those have found more.
  LostBlocks get_lost_blocks() const;

 private:
  Task<> run_query(LostRangeQuery query);
  // Continues from result.next_offset_bytes.
  Task<> collect_ranges(LostRanges& result);
  Task<> run_counts();
  Task<LostBlocks> count_blocks();
  Task<LostRanges> find_ranges(uint64_t offset_bytes);
  // Returns the ascending and disjoint intervals of `step` that may have a lost block.
  std::vector<MapRange> list_candidates(const MapScanStep& step) const;
  Task<> check_blocks(uint64_t first_index, uint64_t block_count, LostRanges& result);
  bool may_be_lost(const BlockPointer& pointer) const;
  void add_sectors(uint64_t page_index, SectorMask sectors, LostRanges& result) const;

  const BlockServices services_;
  SegmentTable& table_;
  MaintenanceState& state_;
  StoredVolume& volume_;
  bool is_open_ = false;
  LostBlocks counted_blocks_;
  uint64_t request_count_ = 0;
  uint64_t counted_request_count_ = 0;
  TaskGroup queries_{services_.context.condition};
  TaskGroup tasks_{services_.context.condition};
};

}  // namespace dyad
