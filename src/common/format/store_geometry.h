// The sizes of format level 4, which are fixed when the store is created. See docs/store.md.
//
//   drive:   | unit | unit | unit | ...       A region is the same run of units on every drive.
//   segment: one unit on each of data_width + parity_count devices, which are its columns.
//   row:     one page at the same offset of every column. Parity is computed across a row.
//   stripe:  consecutive rows that are written together, as one fragment for each column.
#pragma once

#include "common/base/limits.h"
#include "common/base/status.h"

namespace dyad {

constexpr uint32_t max_data_width = 10;
constexpr uint32_t max_parity_count = 2;
constexpr uint32_t max_column_count = max_data_width + max_parity_count;
constexpr uint32_t min_unit_bytes = 2 * page_bytes;
constexpr uint32_t max_unit_bytes = 32 * mib;
// The pool keeps this many times the cache free, so that a takeover needs no collection: for the
// dirty records, for the journal that grows while those are destaged, and for its records.
constexpr uint64_t reserved_cache_count = 3;

struct StoreGeometry {
  uint32_t unit_bytes = 0;          // A power of two.
  uint32_t max_fragment_bytes = 0;  // A power of two, from page_bytes to unit_bytes and 256 KiB.
  uint32_t region_unit_count = 0;   // On each drive.
  uint32_t root_slot_bytes = 0;     // Each partition has two slots on every drive.
  // Of new segments, if enough devices are healthy. Each segment stores its own.
  uint32_t data_width = max_data_width;
  uint32_t parity_count = max_parity_count;  // 0 or 2.

  // Units grow with the drives, so drives of up to 8 TiB have at most 2^19 segments of 10 + 2.
  static StoreGeometry choose(uint64_t drive_bytes);
  Status validate() const;

  uint32_t get_unit_row_count() const { return unit_bytes / page_bytes; }
  uint32_t get_max_stripe_row_count() const { return max_fragment_bytes / page_bytes; }
  uint64_t get_region_bytes() const { return uint64_t{region_unit_count} * unit_bytes; }
  // A partition's root extent has this length. Regions and root extents are aligned to units.
  uint64_t get_root_extent_bytes() const { return round_up(2 * root_slot_bytes, unit_bytes); }

  bool operator==(const StoreGeometry&) const = default;
};

}  // namespace dyad
