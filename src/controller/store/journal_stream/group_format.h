// A group is one short stripe: its payload is cut into `width` bodies, and parity adds two more.
//
//   fragment: | FragmentHeader | body |
//   payload:  | listing | records' data |    or    | summary |
//
// A fragment is valid only in the segment, the column and the offset for which it was written.
#pragma once

#include <array>
#include <vector>

#include "controller/store/format/segment.h"
#include "controller/store/stripe/erasure_code.h"

namespace dyad::journal_stream {

// The limits of the fragments in one segment. They follow from the geometry, so they are stored.
struct FragmentLimits {
  explicit FragmentLimits(const StoreGeometry& geometry)
      : unit_bytes(geometry.unit_bytes),
        // Smaller units exist only in tests and labs, where a page would waste most of a fragment.
        alignment_bytes(unit_bytes >= 256 * kib ? page_bytes : sector_bytes),
        max_fragment_bytes(std::min<uint32_t>(unit_bytes, 64 * kib)) {}

  // Returns the payload that fits one fragment, and so any blank segment whatever drives it avoids.
  uint32_t get_narrow_payload_bytes() const;
  // A summary is a narrow payload, and can always take one listing.
  uint32_t get_max_listing_bytes() const { return max_fragment_bytes / 2; }

  uint32_t unit_bytes;
  uint32_t alignment_bytes;
  // No fragment begins more than this below the end of an earlier one of its segment.
  uint32_t max_fragment_bytes;
};

struct GroupLocation {
  uint32_t group_index = 0;  // In its segment.
  uint32_t payload_bytes = 0;
  uint16_t fragment_sector_count = 0;
  uint8_t width = 0;
  uint8_t parity_count = 0;
  // Of each fragment: the data, and then P and Q.
  std::array<uint8_t, max_column_count> column_indexes{};
  std::array<uint16_t, max_column_count> sector_offsets{};

  uint32_t get_fragment_count() const { return width + parity_count; }
  uint32_t get_fragment_bytes() const { return fragment_sector_count * sector_bytes; }
  uint32_t get_body_bytes() const;
  uint32_t get_offset_bytes(uint32_t fragment_index) const {
    return sector_offsets[fragment_index] * sector_bytes;
  }
  // Returns the end of the fragment that ends last.
  uint32_t get_end_offset_bytes() const;
  // Checks the range of every field.
  bool is_well_formed(const SegmentLayout& layout, const FragmentLimits& limits) const;

  bool operator==(const GroupLocation&) const = default;
};
static_assert(sizeof(GroupLocation) == 48 && WireStruct<GroupLocation>);

struct FragmentHeader {
  uint64_t checksum = 0;  // Of the rest of the fragment.
  uint64_t nonce = 0;     // Random for each use of a segment. The root has it, and no host sees it.
  GroupLocation location;
  uint32_t listing_bytes = 0;
  uint8_t fragment_index = 0;
  std::array<uint8_t, 11> reserved{};
};
static_assert(sizeof(FragmentHeader) == 80 && WireStruct<FragmentHeader>);

inline uint32_t GroupLocation::get_body_bytes() const {
  return get_fragment_bytes() - sizeof(FragmentHeader);
}

inline uint32_t FragmentLimits::get_narrow_payload_bytes() const {
  return max_fragment_bytes - sizeof(FragmentHeader);
}

// What a fragment must match.
struct SegmentIdentity {
  SegmentLayout layout;
  uint64_t nonce = 0;
};

// Returns the header if `input`, which was read at that position, begins with a valid fragment.
std::optional<FragmentHeader> parse_fragment(Bytes input, const SegmentIdentity& segment,
                                             const FragmentLimits& limits, uint32_t column_index,
                                             uint32_t offset_bytes);

// A group's fragments in memory. It keeps its memory through reset.
class GroupImage {
 public:
  void reset(const GroupLocation& location);

  const GroupLocation& get_location() const { return location_; }
  MutableBytes get_fragment(uint32_t fragment_index);
  // Returns the payload from `offset_bytes` to the end of its fragment.
  MutableBytes get_payload_part(uint32_t offset_bytes);

  void write_payload(uint32_t offset_bytes, Bytes source);
  void read_payload(uint32_t offset_bytes, MutableBytes destination);
  // Adds the padding, the parity and the headers to the payload.
  void seal(uint64_t nonce, uint32_t listing_bytes);
  // Restores the payload. Returns false if fewer than `width` fragments are valid.
  bool reconstruct(ColumnSet valid_fragments);

 private:
  MutableBytes get_body(uint32_t fragment_index) {
    return get_fragment(fragment_index).subspan(sizeof(FragmentHeader));
  }
  std::array<Bytes, max_column_count> get_bodies();

  GroupLocation location_;
  std::vector<std::byte> fragments_;
};

}  // namespace dyad::journal_stream
