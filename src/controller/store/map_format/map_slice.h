// Records of one level in memory, and the rules by which merges combine them (rule S8).
#pragma once

#include <vector>

#include "controller/store/map_format/map_records.h"
#include "controller/store/map_format/version_catalog.h"

namespace dyad {

struct MapSlice {
  std::vector<MapEntry> entries;  // Strictly ascending by get_order.
  // After normalize_ranges: ascending by get_order, and disjoint within one kind and version.
  std::vector<MapRange> ranges;

  size_t get_record_count() const { return entries.size() + ranges.size(); }
  std::span<const MapEntry> find_entries(MapInterval interval) const;
  // Returns the records in `interval`, with the ranges cut to it.
  MapSlice clip(MapInterval interval) const;
  // The entries of `other` must follow this slice's. Call normalize_ranges afterwards.
  void append(const MapSlice& other);
  void normalize_ranges();

  bool operator==(const MapSlice&) const = default;
};

// Returns one level that reads as `newer` above `older` does. Appends the entries of `older` that
// it leaves out to `dead_entries`.
MapSlice overlay_slices(const MapSlice& newer, const MapSlice& older,
                        std::vector<MapEntry>& dead_entries);

// Returns whether `version_id` reads a block, and no tombstone, among the entries of one position.
bool has_inherited_block(std::span<const MapEntry> row, VersionId version_id,
                         const VersionCatalog& catalog);

// Removes what has no effect in the base. A discard remains only as point tombstones where an
// ancestor has a block, and as a range where it covers a lost range.
void reduce_tombstones(MapSlice& slice, const VersionCatalog& catalog);

// Returns the entries of deleted versions that no readable version inherits.
std::vector<MapEntry> find_unreadable_entries(const MapSlice& slice, const VersionCatalog& catalog);

}  // namespace dyad
