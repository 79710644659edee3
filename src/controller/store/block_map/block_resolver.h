#pragma once

#include "controller/store/block_map/map_types.h"
#include "controller/store/map_format/map_records.h"
#include "controller/store/map_format/version_catalog.h"

namespace dyad {

// Finds what one version reads in consecutive blocks: the record of its nearest ancestor. Give it
// the records in order of precedence, newest level first. Of one version's, the first then counts.
class BlockResolver {
 public:
  // `results` is not empty.
  BlockResolver(const MapKey& first_key, std::span<BlockLookup> results,
                const VersionCatalog& catalog)
      : key_(first_key),
        interval_{get_position(first_key), get_position(first_key) + results.size() - 1},
        results_(results),
        catalog_(catalog),
        open_count_(results.size()) {
    std::ranges::fill(results, BlockLookup{});
  }

  MapInterval get_interval() const { return interval_; }
  VersionId get_version_id() const { return key_.version_id; }
  VersionId find_ancestor(VersionId max_version_id) const {
    return catalog_.find_ancestor(key_.family_id, key_.version_id, max_version_id);
  }
  // Returns whether every block has a record of the version itself, which nothing overrides.
  bool is_complete() const { return open_count_ == 0; }

  // `entry` is in the interval. Returns whether its version is an ancestor, or the version itself.
  bool add(const MapEntry& entry) {
    const bool is_inherited = inherits_from(entry.version_id);
    if (is_inherited) {
      set_result(entry.position, {entry.is_tombstone() ? BlockState::unmapped : BlockState::mapped,
                                  entry.version_id, entry.get_value()});
    }
    return is_inherited;
  }

  void add(const MapRange& range) {
    if (!range.interval.overlaps(interval_)) {
      return;
    }
    const BlockLookup result = resolve_range(range);
    const MapInterval overlap = range.interval.intersect(interval_);
    for (MapPosition position = overlap.first; result.version_id != 0 && position <= overlap.last;
         ++position) {
      set_result(position, result);
    }
  }

 private:
  bool inherits_from(VersionId version_id) const {
    return catalog_.inherits_from(key_.family_id, key_.version_id, version_id);
  }

  BlockLookup resolve_range(const MapRange& range) const {
    if (range.kind == RangeKind::lost) {
      return {BlockState::lost, find_ancestor(range.version_id)};
    }
    const VersionId version_id =
        range.version_id == all_versions ? key_.version_id : range.version_id;
    const bool applies = range.kind == RangeKind::discard && inherits_from(version_id);
    return {BlockState::unmapped, applies ? version_id : 0};
  }

  void set_result(MapPosition position, const BlockLookup& result) {
    BlockLookup& current = results_[position - interval_.first];
    if (result.version_id > current.version_id) {
      current = result;
      open_count_ -= result.version_id == key_.version_id ? 1 : 0;
    }
  }

  const MapKey key_;
  const MapInterval interval_;
  const std::span<BlockLookup> results_;
  const VersionCatalog& catalog_;
  size_t open_count_;
};

}  // namespace dyad
