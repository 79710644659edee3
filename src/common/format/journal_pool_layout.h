// Where the journal pool (format level 3) lives on the drives. Each slot has a half: a reservation
// with one extent, whose even (slot a) or odd (slot b) drives each hold
//
//   | segment | segment | ... | index | index | ... |
//
// Each shard has the same fixed segments in both halves. A segment's index is on another drive.
#pragma once

#include "common/format/reservation_ids.h"
#include "common/format/volume_layout.h"

namespace dyad {

struct JournalPoolLayout {
  static constexpr uint32_t min_segment_bytes = 32 * kib;
  static constexpr uint32_t max_segment_bytes = 16 * mib;
  static constexpr uint32_t min_segments_per_shard = 16;
  static constexpr uint32_t drives_per_half = drive_count / 2;

  // After a takeover, no segment is reused until the inherited cache has been destaged. The busiest
  // shard can journal three times its share of the cache meanwhile
  // (journal/decisions/pool-capacity.md).
  static constexpr uint32_t cache_multiple = 3;

  // Returns a layout whose halves each hold at least cache_multiple times `cache_bytes`.
  static constexpr JournalPoolLayout choose(uint64_t cache_bytes, uint32_t shard_count) {
    const uint64_t shard_bytes = cache_bytes / shard_count;
    const auto segment_bytes = std::clamp<uint64_t>(
        std::bit_floor(shard_bytes / min_segments_per_shard), min_segment_bytes, max_segment_bytes);
    return {.segment_bytes = static_cast<uint32_t>(segment_bytes),
            .segments_per_shard =
                std::max(min_segments_per_shard, static_cast<uint32_t>(divide_round_up(
                                                     cache_multiple * shard_bytes, segment_bytes))),
            .shard_count = shard_count};
  }

  uint32_t segment_bytes = 0;  // A power of two.
  uint32_t segments_per_shard = 0;
  uint32_t shard_count = 0;

  // A chunk is the aligned part of a segment that one drive command can transfer.
  constexpr uint32_t get_chunk_bytes() const {
    return std::min<uint32_t>(segment_bytes, stripe_unit_bytes);
  }
  constexpr uint32_t get_index_bytes() const {
    return std::max<uint32_t>(segment_bytes / 32, 8 * kib);
  }
  constexpr uint64_t get_row_count() const {
    return divide_round_up(uint64_t{segments_per_shard} * shard_count, drives_per_half);
  }
  constexpr uint64_t get_extent_bytes() const {
    return round_up(get_row_count() * (segment_bytes + get_index_bytes()), stripe_unit_bytes);
  }
};

// Maps offsets in one segment and its index to the half's address space (VolumeLayout). Addresses
// are contiguous only within a stripe unit.
class SegmentLocation {
 public:
  constexpr SegmentLocation(const JournalPoolLayout& layout, Slot slot, uint32_t shard_index,
                            uint32_t segment_index) {
    constexpr uint32_t column_count = JournalPoolLayout::drives_per_half;
    const uint64_t number = uint64_t{segment_index} * layout.shard_count + shard_index;
    const uint64_t row = number / column_count;
    // The index is on the drive of the shard's next segment. If shard_count is a proper divisor of
    // column_count, no two shards then write to one drive, whose file has one inode lock.
    const uint64_t index_distance = std::max(layout.shard_count % column_count, 1U);
    segment_ = {2 * (number % column_count) + to_index(slot), row * layout.segment_bytes};
    index_ = {2 * ((number + index_distance) % column_count) + to_index(slot),
              layout.get_row_count() * layout.segment_bytes + row * layout.get_index_bytes()};
  }

  constexpr uint64_t get_segment_address(uint64_t offset) const {
    return segment_.get_address(offset);
  }
  constexpr uint64_t get_index_address(uint64_t offset) const { return index_.get_address(offset); }

 private:
  struct Area {
    uint64_t drive_index = 0;
    uint64_t start_offset = 0;  // In the half's extent.

    constexpr uint64_t get_address(uint64_t offset) const {
      const uint64_t position = start_offset + offset;
      return position / stripe_unit_bytes * stripe_bytes + drive_index * stripe_unit_bytes +
             position % stripe_unit_bytes;
    }
  };

  Area segment_;
  Area index_;
};

}  // namespace dyad
