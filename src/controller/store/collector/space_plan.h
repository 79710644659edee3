// Divides a partition's space (rule S9). It does no I/O.
//
//   free segments: | table | map | moved | dirty records | journal | rebuild | new writes |
//
// Each stream may take what is to its right. Sizes are in the pages that segments hold, without
// parity and summaries.
#pragma once

#include "controller/store/segments/segment_table.h"

namespace dyad {

struct SpaceInputs {
  StoreGeometry geometry;
  SpaceUsage usage;
  uint64_t journal_bytes = 0;        // Its part of the allocated bytes.
  uint64_t table_reserve_bytes = 0;  // Free, but kept for the segment table and for failed devices.
  uint64_t map_leaf_count = 0;
  uint64_t dirty_page_count = 0;
  uint64_t journal_segment_count = 0;  // See JournalStream::get_needed_segment_count.
  uint64_t round_page_count = 0;       // See SegmentCollector::get_round_page_count.
  uint64_t cache_page_count = 0;       // The partition's share of the cache.
  uint64_t refused_page_count = 0;     // Of the largest write that has recently had to wait.
  uint64_t missing_unit_count = 0;     // On failed drives.
  bool is_destage_urgent = false;
};

struct SpacePlan {
  uint64_t segment_page_count = 0;
  SpaceReserves reserves;
  // The part of the collector's reserve that others may take while it has no work.
  uint32_t idle_reserve_segment_count = 0;
  // What may still be admitted. It is negative if more is dirty than fits.
  int64_t headroom_page_count = 0;
  // The part of it that hosts leave to a rebuild, since collection cannot supply that.
  uint64_t rebuild_page_count = 0;
  // Collection begins below this headroom, and below the higher one that leaves room for a
  // takeover.
  int64_t min_headroom_page_count = 0;
  int64_t preferred_headroom_page_count = 0;
  uint64_t max_round_page_count = 0;  // It fits the reserve of moved blocks.
  uint64_t used_page_count = 0;
  uint64_t allocated_page_count = 0;  // Without the journal.

  uint64_t get_dead_page_count() const {
    return subtract_saturating(allocated_page_count, used_page_count);
  }
};

// The share of its space that a partition's live pages may take before it needs another region.
constexpr double max_partition_fill = 0.8;
// Above this, a round would rewrite over 30 pages for each that it frees.
constexpr double max_victim_utilization = 0.97;

SpacePlan plan_space(const SpaceInputs& inputs);

}  // namespace dyad
