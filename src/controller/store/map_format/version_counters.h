// Two counters for each version, from which the space of volumes and snapshots follows.
//
// Invariant: a counter is a sum over the published leaves, and a leaf's term depends only on its
// entries. So an edit subtracts the leaves that it retires, and adds those that it writes.
// Compaction then moves counts among versions that the same readable versions inherit from.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "controller/store/format/family_usage.h"
#include "controller/store/map_format/map_records.h"
#include "controller/store/map_format/version_catalog.h"

namespace dyad {

// The values are stored.
enum class CounterKind : uint8_t {
  blocks = 0,  // The version's entries, without tombstones.
  // Its entries and tombstones that hide an ancestor's block in the same run. So a version maps the
  // sum of `blocks - hiding` over itself and its ancestors, once all runs are merged.
  hiding = 1,
};
constexpr uint64_t counter_kind_count = 2;

constexpr MapPosition get_counter_position(FamilyId family_id, VersionId version_id,
                                           CounterKind kind) {
  return get_position(family_id, version_id * counter_kind_count + static_cast<uint64_t>(kind));
}

// An absent counter is 0.
using CounterValues = absl::btree_map<MapPosition, int64_t>;
using CounterChanges = absl::flat_hash_map<MapPosition, int64_t>;

// Sums wrap, since stored values are input.
constexpr int64_t add_wrapping(int64_t value, int64_t amount) {
  return static_cast<int64_t>(static_cast<uint64_t>(value) + static_cast<uint64_t>(amount));
}
void add_to_counter(CounterValues& values, MapPosition position, int64_t amount);

// `entries` are whole rows of one run. `sign` is 1 or -1.
void count_versions(std::span<const MapEntry> entries, int64_t sign, const VersionCatalog& catalog,
                    CounterChanges& changes);

// The version that each of a family's volumes reads.
using VolumeHeads = std::map<VolumeId, VersionId>;

// Also adds the compaction to `changes`, after which the family has counters only for its readable
// versions, for their branch points, and for the blocks that await a sweep.
FamilyUsage measure_family(FamilyId family_id, const VolumeHeads& volumes,
                           const CounterValues& values, const VersionCatalog& catalog,
                           CounterChanges& changes);

}  // namespace dyad
