#pragma once

#include <vector>

#include "common/base/callback.h"
#include "common/format/journal_pool_layout.h"
#include "common/format/record.h"
#include "controller/datapath/journal/record_digest.h"

namespace dyad {

// The records and stated LSNs of one volume and epoch that a segment holds.
struct LsnRange {
  VolumeId volume_id = 0;
  Epoch epoch = 0;
  Lsn first_lsn = 0;
  Lsn last_lsn = 0;
};

// Returns whether a replay may need a part of the range. Once false, it stays false.
using LivenessTest = Callback<bool(const LsnRange&) const>;

struct GroupSource;

struct IndexEntry {
  RecordDescriptor descriptor{};
  uint32_t data_offset = 0;
  // The source that waits for the entry, if any, and the LSN that the entry marks.
  GroupSource* source = nullptr;
  Lsn marked_lsn = 0;
  RecordDigest digest = 0;
};

// One of a shard's segments in its own half. Each state is followed by the next, and `freeing` by
// `free`. A scan makes an `unscanned` segment `free` or `closed`.
struct Segment {
  enum class State : uint8_t { unscanned, free, opening, ready, active, closed, freeing };

  SegmentLocation location;
  State state = State::unscanned;
  uint64_t nonce = 0;
  bool is_preallocated = false;
  bool has_host_data = false;    // Since it was last zeroed.
  bool needs_erasure = false;    // It may hold data of a deleted volume.
  bool is_urgent = false;        // Its volumes have been told to destage its records.
  std::vector<LsnRange> ranges;  // In the order of volume and epoch.

  // The writes of its two headers.
  uint32_t header_command_count = 0;
  bool has_header_failed = false;

  // The progress of its present use.
  struct Appends {
    uint32_t group_offset = sector_bytes;
    uint32_t index_offset = sector_bytes;
    uint32_t uncounted_record_count = 0;
    uint32_t submitted_block_count = 0;  // Of the index write in flight.
    uint32_t submitted_entry_count = 0;  // Of the last index write.
    bool is_seal_submitted = false;
    bool needs_seal = false;
    bool has_index_write_failed = false;  // The last one.
  } appends;
  std::vector<IndexEntry> unindexed_entries;

  void add_lsn(VolumeId volume_id, Epoch epoch, Lsn lsn) {
    const auto get_key = [](const LsnRange& range) {
      return std::pair(range.volume_id, range.epoch);
    };
    auto range = std::ranges::lower_bound(ranges, std::pair(volume_id, epoch), {}, get_key);
    if (range == ranges.end() || get_key(*range) != std::pair(volume_id, epoch)) {
      range = ranges.insert(range, {volume_id, epoch, lsn, lsn});
    }
    range->first_lsn = std::min(range->first_lsn, lsn);
    range->last_lsn = std::max(range->last_lsn, lsn);
  }
};

}  // namespace dyad
