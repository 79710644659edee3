// A root on a drive. The two slots grow away from each other, so one small read returns both
// headers, and no page belongs to both.
//
//   |         slot 0: payload, padding, header | slot 1: header, payload, padding         |
//
// The header has a checksum of its own and one of the payload, which is the sections in order.
#pragma once

#include <string>

#include "controller/store/format/partition_assignment.h"

namespace dyad {

constexpr uint32_t root_slot_count = 2;
constexpr size_t max_root_section_count = 8;

// Indexed by RootSection.
using RootSections = std::array<std::string, max_root_section_count>;

// Roots are ordered by epoch and then by sequence (S6). Every stored root is above the default.
struct RootRank {
  // A marker has the epoch above these bits. They last for 20 years at 100 roots a second.
  static constexpr uint32_t sequence_bit_count = 36;

  static RootRank from_marker(uint64_t marker);
  uint64_t to_marker() const;

  Epoch epoch = 0;
  uint64_t sequence = 0;  // From 1 in each epoch.

  auto operator<=>(const RootRank&) const = default;
};

struct RootHeader {
  static constexpr uint64_t expected_magic = 0x31544f5244415944;  // "DYADROT1"

  uint64_t magic = expected_magic;
  uint64_t array_id = 0;
  PartitionId partition_id = 0;
  Epoch epoch = 0;
  uint64_t sequence = 0;
  std::array<uint32_t, max_root_section_count> section_bytes{};
  std::array<uint64_t, 10> reserved{};
  uint64_t payload_checksum = 0;
  uint64_t header_checksum = 0;  // Of the fields before it.

  RootRank get_rank() const { return {epoch, sequence}; }
  uint64_t get_payload_bytes() const;
  uint64_t compute_header_checksum() const;
};
static_assert(sizeof(RootHeader) == 160 && WireStruct<RootHeader>);

// The bytes of one root, for either slot.
class RootImage {
 public:
  RootImage(const PartitionAssignment& assignment, uint64_t sequence, const RootSections& sections);

  const RootHeader& get_header() const { return header_; }
  Bytes get_slot_bytes(uint32_t slot_index) const;

 private:
  RootHeader header_;
  std::string buffer_;  // The header's sector, the padded payload, and that sector again.
};

constexpr size_t get_max_root_payload_bytes(const StoreGeometry& geometry) {
  return geometry.root_slot_bytes - sector_bytes;
}

// Returns the two sectors that have the headers of slots 0 and 1.
DriveRange get_root_headers_range(const PartitionAssignment& assignment, uint32_t drive_index);
// Returns the whole pages that the root of `header` occupies.
DriveRange get_root_range(const PartitionAssignment& assignment, uint32_t drive_index,
                          uint32_t slot_index, const RootHeader& header);

// Returns nullopt unless `sector` has an intact header of this array and partition.
std::optional<RootHeader> decode_root_header(Bytes sector, const PartitionAssignment& assignment);
// `slot` is what get_root_range names. Returns nullopt if the payload is torn or damaged.
std::optional<RootSections> decode_root_sections(Bytes slot, uint32_t slot_index,
                                                 const RootHeader& header);

}  // namespace dyad
