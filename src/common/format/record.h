// A record is one entry of a volume's log. The cache file, the mirror link and the journal all
// carry the same descriptor, so its checksums protect a write from end to end.
#pragma once

#include "common/base/ids.h"
#include "common/base/limits.h"

namespace dyad {

constexpr uint32_t sectors_per_page = page_bytes / sector_bytes;
// The most records by which a volume's log may run ahead of its commit_lsn.
constexpr uint32_t max_uncommitted_record_count = 16384;

// Bit i stands for sector i of a page.
using SectorMask = uint32_t;

constexpr SectorMask make_sector_mask(uint32_t first_sector, uint32_t sector_count) {
  return ((1U << sector_count) - 1) << first_sector;
}

enum class RecordKind : uint64_t {
  data = 1,        // Consecutive sectors of one page.
  zero_range = 2,  // Whole pages that read as zeros.
  pattern = 3,     // As `data`, but they repeat `argument` and are not stored. Format level 2.
  // It freezes the version `page_index`, and begins the version `argument` (rule S11). Only a
  // volume in the store has any, so no controller below format level 4 meets one.
  barrier = 4,
};

struct RecordDescriptor {
  Lsn lsn;
  VolumeId volume_id;
  Epoch epoch;
  uint64_t page_index : 36;
  RecordKind kind : 4;
  uint64_t first_sector : 4;
  uint64_t sector_count : 4;
  uint64_t commit_distance : 16;  // lsn minus the volume's commit_lsn when the LSN was assigned.
  uint32_t argument;              // data: the CRC32C of the sectors. zero_range: the page count.
  uint32_t checksum;              // The CRC32C of the fields above.

  uint32_t get_data_offset() const { return first_sector * sector_bytes; }
  uint32_t get_data_bytes() const { return sector_count * sector_bytes; }
  // Returns how many bytes accompany the descriptor.
  uint32_t get_payload_bytes() const { return kind == RecordKind::data ? get_data_bytes() : 0; }
  bool has_sectors() const { return kind == RecordKind::data || kind == RecordKind::pattern; }
  bool is_discard() const { return kind == RecordKind::zero_range; }
  bool is_barrier() const { return kind == RecordKind::barrier; }
  uint64_t get_volume_offset() const { return page_index * page_bytes + get_data_offset(); }
  uint64_t get_page_count() const { return is_discard() ? argument : has_sectors() ? 1 : 0; }
  uint64_t get_end_page_index() const { return page_index + get_page_count(); }
  // Of a barrier.
  uint64_t get_frozen_version() const { return page_index; }
  uint32_t get_next_version() const { return argument; }
  // Returns an LSN that was committed before this record existed.
  Lsn get_known_commit_lsn() const { return lsn - commit_distance; }

  void update_checksum();
  // Checks the checksum and the range of every field.
  bool is_well_formed() const;
  bool matches_data(Bytes data) const;

  bool operator==(const RecordDescriptor&) const = default;
};
static_assert(sizeof(RecordDescriptor) == 32 && WireStruct<RecordDescriptor>);

}  // namespace dyad
