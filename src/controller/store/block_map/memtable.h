#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "controller/store/block_map/block_resolver.h"
#include "controller/store/block_map/map_context.h"
#include "controller/store/block_map/range_collector.h"

namespace dyad {

// The newest level of the map. A discard does not visit the entries that it covers: records have
// sequence numbers, and an entry is dead if a later discard covers it.
class Memtable {
 public:
  size_t get_record_count() const {
    return entries_.size() + discards_.size() + swept_family_ids_.size();
  }
  bool empty() const { return get_record_count() == 0; }

  void insert(const MapEntry& entry);
  // `interval` is within one family.
  void discard(MapInterval interval, VersionId version_id);
  void request_sweep(FamilyId family_id) { swept_family_ids_.insert(family_id); }

  void resolve_blocks(BlockResolver& resolver) const;
  void collect_ranges(RangeCollector& collector) const;  // In range_search.cpp.
  // The memtable must not change until it has ended.
  Task<MapSlice> make_slice(MapContext& context) const;

 private:
  struct EntryValue {
    BlockPointer pointer;
    EntryAttributes attributes;
    uint64_t sequence = 0;  // That of the latest discard when it was inserted.
  };
  using Entries = absl::btree_map<std::pair<MapPosition, VersionId>, EntryValue>;

  // The discards of one version are disjoint, and ordered by their last positions.
  struct DiscardKey {
    FamilyId family_id = 0;
    VersionId version_id = 0;
    MapPosition last = 0;

    auto operator<=>(const DiscardKey&) const = default;
  };
  struct DiscardValue {
    MapPosition first = 0;
    uint64_t sequence = 0;
  };

  // Returns nullopt if the entry is dead.
  std::optional<MapEntry> get_live_entry(const Entries::value_type& element) const;
  // Returns 0 if no discard of `version_id` covers `position`.
  uint64_t find_discard_sequence(MapPosition position, VersionId version_id) const;
  void resolve_discards(BlockResolver& resolver) const;

  Entries entries_;
  absl::btree_map<DiscardKey, DiscardValue> discards_;
  absl::btree_set<FamilyId> swept_family_ids_;
  uint64_t discard_sequence_ = 0;
};

}  // namespace dyad
