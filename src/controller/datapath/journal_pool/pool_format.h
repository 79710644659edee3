// The contents of a journal pool's segment and of its index:
//
//   segment: | SegmentHeader | GroupHeader | data ... | GroupHeader | data ... |
//   index:   | SegmentHeader | IndexBlock | IndexBlock | ...
//
// Each of these structures is one sector. A group lies within one chunk. The checksums of groups
// and index blocks include the segment's nonce and their own offset, so neither host data nor the
// contents of an earlier use of the segment can be parsed as one.
#pragma once

#include <array>

#include "common/format/record.h"
#include "controller/datapath/journal/record_digest.h"

namespace dyad {

struct SegmentHeader {
  static constexpr uint32_t max_volume_count = 119;
  // As the volume_count of a segment in use, which no release reads as a count: no record of the
  // segment is committed before an index lists or marks it.
  static constexpr uint32_t indexed_commits_flag = UINT32_MAX;

  uint32_t checksum = 0;
  uint32_t is_preallocated = 0;  // The whole segment and its index have been written once.
  uint64_t half_epoch = 0;
  uint64_t sequence = 0;  // It rises with each header that is written in that epoch.
  uint64_t nonce = 0;     // Random for each use of the segment, or 0 if the segment is free.
  // The volumes whose data a free segment may still hold. A count above the maximum means any.
  uint32_t volume_count = 0;
  std::array<VolumeId, max_volume_count> volume_ids{};

  bool operator==(const SegmentHeader&) const = default;
};

// The digests of up to 16 records, in bytes that earlier firmware leaves zero and ignores.
struct PackedDigests {
  std::array<uint8_t, 16> low_bytes{};
  std::array<uint8_t, 8> high_nibbles{};

  RecordDigest get_digest(size_t index) const {
    return low_bytes[index] | (high_nibbles[index / 2] >> index % 2 * 4 & 0xf) << 8;
  }
  // Call it once for each index.
  void set_digest(size_t index, RecordDigest digest) {
    low_bytes[index] = static_cast<uint8_t>(digest);
    high_nibbles[index / 2] |= digest >> 8 << index % 2 * 4;
  }
};

struct GroupHeader {
  static constexpr uint32_t max_record_count = 15;

  uint32_t checksum = 0;
  uint32_t record_count = 0;
  PackedDigests digests{};
  // The records' payloads follow the header in this order.
  std::array<RecordDescriptor, max_record_count> descriptors{};

  std::span<const RecordDescriptor> get_descriptors() const {
    return {descriptors.data(), record_count};
  }
  uint32_t get_group_bytes() const;
};

// Lists records whose groups, and all earlier groups of their shard, were durable before the block
// was written. So it is both their commit mark and a second copy of their descriptors.
struct IndexBlock {
  static constexpr uint32_t max_entry_count = 13;

  uint32_t checksum = 0;
  uint32_t entry_count = 0;
  uint32_t is_seal = 0;  // The index ends here, and lists every record that the segment counts.
  std::array<uint32_t, max_entry_count> data_offsets{};
  PackedDigests digests{};
  std::array<std::byte, 8> padding{};
  std::array<RecordDescriptor, max_entry_count> descriptors{};  // Of records or of commit marks.
};

static_assert(sizeof(SegmentHeader) == sector_bytes && sizeof(GroupHeader) == sector_bytes &&
              sizeof(IndexBlock) == sector_bytes);

// These three set the checksum. `offset` is the structure's, in the segment or the index.
void update_checksum(SegmentHeader& header);
void update_checksum(GroupHeader& header, uint64_t nonce, uint32_t offset);
void update_checksum(IndexBlock& block, uint64_t nonce, uint32_t offset);

// `input` begins with a group or an index block that is stored at `offset`. If that is intact, the
// result gives the same checksums as the nonce that it was written with. It is never 0.
uint64_t derive_group_nonce(Bytes input, uint32_t offset);
uint64_t derive_index_nonce(Bytes input, uint32_t offset);

// These three return nullopt unless `input` begins with a valid structure. For a group, `input`
// must also be long enough for its data, which is not verified.
std::optional<SegmentHeader> parse_segment_header(Bytes input);
std::optional<GroupHeader> parse_group_header(Bytes input, uint64_t nonce, uint32_t offset);
// Also checks that the data of each record lies within one chunk of the segment.
std::optional<IndexBlock> parse_index_block(Bytes input, uint64_t nonce, uint32_t offset,
                                            uint32_t segment_bytes);

}  // namespace dyad
