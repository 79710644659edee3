// Where a volume lives on the drives. Its extents form one address space, striped over all drives:
//
//   | journal descriptors | journal pages | home area |
//
// The journal is a ring indexed by LSN, so a record's location follows from its LSN alone.
#pragma once

#include <algorithm>
#include <vector>

#include "common/base/ids.h"
#include "common/base/limits.h"
#include "common/format/extent.h"

namespace dyad {

constexpr uint64_t stripe_bytes = stripe_unit_bytes * drive_count;
constexpr uint32_t descriptor_bytes = 32;
// A journal's capacity is a multiple of this count, so that each area begins at a page.
constexpr uint64_t journal_capacity_granularity = page_bytes / descriptor_bytes;

// Returns the journal capacity for a new volume. It lets one volume take writes at the drives' full
// rate for as long as a full cache takes to destage.
constexpr uint64_t choose_journal_record_capacity(uint64_t cache_bytes) {
  const uint64_t journal_bytes = std::max(cache_bytes, uint64_t{8} * max_transfer_bytes);
  return round_up(divide_round_up(journal_bytes, page_bytes), journal_capacity_granularity);
}

// Returns the total extent length, on each drive, that a volume needs.
constexpr uint64_t get_required_extent_bytes(uint64_t size_bytes,
                                             uint64_t journal_record_capacity) {
  const uint64_t journal_bytes = journal_record_capacity * (descriptor_bytes + page_bytes);
  return divide_round_up(journal_bytes + size_bytes, stripe_bytes) * stripe_unit_bytes;
}

struct VolumeLayout {
  uint64_t journal_record_capacity = 0;
  std::vector<Extent> extents;  // Offsets and lengths are multiples of stripe_unit_bytes.

  uint64_t get_descriptor_address(Lsn lsn) const {
    return lsn % journal_record_capacity * descriptor_bytes;
  }
  uint64_t get_journal_page_address(Lsn lsn) const {
    return journal_record_capacity * descriptor_bytes + lsn % journal_record_capacity * page_bytes;
  }
  uint64_t get_home_address(uint64_t offset_bytes) const {
    return journal_record_capacity * (descriptor_bytes + page_bytes) + offset_bytes;
  }

  // Maps the part of an address range that lies in its first stripe unit.
  DriveRange map_prefix(uint64_t address, uint64_t length_bytes) const;

  // Maps a whole address range to at most one range per drive and extent, in no useful order.
  std::vector<DriveRange> map_range(uint64_t address, uint64_t length_bytes) const;
};

}  // namespace dyad
