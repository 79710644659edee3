// The records of the block map.
#pragma once

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "common/format/reservation_ids.h"
#include "controller/store/format/map_entry.h"

namespace dyad {

// A family and a block index in one number, which orders the map.
using MapPosition = uint64_t;

constexpr uint32_t block_index_bits = 34;
constexpr uint64_t family_block_count = uint64_t{1} << block_index_bits;
static_assert(family_block_count * page_bytes >= max_volume_bytes);
// The last family is unused, so that every position has a successor.
constexpr FamilyId max_family_id = (UINT64_MAX >> block_index_bits) - 1;
static_assert(max_family_id >= max_new_volume_id);

constexpr MapPosition get_position(FamilyId family_id, uint64_t block_index) {
  return uint64_t{family_id} << block_index_bits | block_index;
}
constexpr MapPosition get_position(const MapKey& key) {
  return get_position(key.family_id, key.block_index);
}
constexpr FamilyId get_family_id(MapPosition position) {
  return static_cast<FamilyId>(position >> block_index_bits);
}
constexpr MapKey make_map_key(MapPosition position, VersionId version_id) {
  return {position % family_block_count, get_family_id(position), version_id};
}
constexpr MapPosition max_map_position = get_position(max_family_id, family_block_count - 1);

// Returns whether the map can hold `block_count` consecutive keys.
constexpr bool is_valid_key(const MapKey& first_key, uint64_t block_count) {
  return first_key.family_id <= max_family_id && first_key.version_id >= first_version_id &&
         block_count <= family_block_count &&
         first_key.block_index <= family_block_count - block_count;
}

// Both ends are included.
struct MapInterval {
  MapPosition first = 0;
  MapPosition last = max_map_position;

  static constexpr MapInterval of_family(FamilyId family_id) {
    return {get_position(family_id, 0), get_position(family_id, family_block_count - 1)};
  }

  bool contains(MapPosition position) const { return first <= position && position <= last; }
  bool overlaps(MapInterval other) const { return first <= other.last && other.first <= last; }
  // The result is meaningful only if they overlap.
  MapInterval intersect(MapInterval other) const {
    return {std::max(first, other.first), std::min(last, other.last)};
  }
  uint64_t get_length() const { return last - first + 1; }
  bool is_well_formed() const { return first <= last && last <= max_map_position; }

  bool operator==(const MapInterval&) const = default;
};

struct EntryAttributes {
  uint16_t stored_bytes = 0;
  uint8_t lost_sectors = 0;
  // The entry has no block, and hides an ancestor's. Only the base has such point tombstones.
  uint8_t is_tombstone = 0;

  bool operator==(const EntryAttributes&) const = default;
};

struct MapEntry {
  MapPosition position = 0;
  BlockPointer pointer;
  VersionId version_id = 0;
  EntryAttributes attributes;

  static MapEntry from_value(MapPosition position, VersionId version_id, const MapValue& value) {
    return {position, value.pointer, version_id, {value.stored_bytes, value.lost_sectors}};
  }

  MapValue get_value() const { return {pointer, attributes.lost_sectors, attributes.stored_bytes}; }
  bool is_tombstone() const { return attributes.is_tombstone != 0; }
  std::pair<MapPosition, VersionId> get_order() const { return {position, version_id}; }

  bool operator==(const MapEntry&) const = default;
};

// The values are stored. Within a level, an entry overrides every range, and a lower kind a higher.
enum class RangeKind : uint8_t {
  discard = 1,  // A range tombstone of one version, or of all_versions.
  lost = 2,     // Of every version up to the range's: what a lost page may have had.
  sweep = 3,    // It makes merges rewrite the range, and has no effect on lookups.
};
constexpr VersionId all_versions = 0;

struct MapRange {
  MapInterval interval;
  VersionId version_id = 0;
  RangeKind kind = RangeKind::discard;
  std::array<uint8_t, 3> reserved{};

  std::tuple<RangeKind, VersionId, MapPosition> get_order() const {
    return {kind, version_id, interval.first};
  }

  bool operator==(const MapRange&) const = default;
};
static_assert(sizeof(MapRange) == 24 && WireStruct<MapRange>);

// What an index page or the root says about a subtree. A null pointer is an empty tree.
struct ChildReference {
  BlockPointer pointer;
  MapInterval interval;  // Of its records. Those of siblings are disjoint and ascending.
  VersionId max_version_id = 0;
  // These two saturate, and only steer merges and their reserve of space.
  uint32_t leaf_count = 0;             // Each continuation counts as a leaf.
  uint32_t discarded_block_count = 0;  // Without the leaves that have large discards.
  // The pages that follow a leaf's first, if one block has more versions than a page holds.
  uint16_t continuation_count = 0;
  uint16_t filter_offset_bytes = 0;  // In the index page.
  uint8_t filter_block_count = 0;    // 0 if the leaf has no filter.
  uint8_t height = 0;                // 0 for a leaf.
  uint8_t has_large_discards = 0;    // In some leaf.
  uint8_t has_sweeps = 0;            // Likewise.
  std::array<uint8_t, 4> reserved{};

  bool is_null() const { return pointer.is_null(); }
  // Returns what stands for the subtree if its page cannot be read.
  MapRange get_lost_range() const { return {interval, max_version_id, RangeKind::lost}; }

  bool operator==(const ChildReference&) const = default;
};
static_assert(sizeof(ChildReference) == 56 && WireStruct<ChildReference>);

constexpr uint8_t max_tree_height = 64;

}  // namespace dyad
