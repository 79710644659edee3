#include "controller/store/block_map/memtable.h"

namespace dyad {

void Memtable::insert(const MapEntry& entry) {
  entries_[entry.get_order()] = {entry.pointer, entry.attributes, discard_sequence_};
}

void Memtable::discard(MapInterval interval, VersionId version_id) {
  const FamilyId family_id = get_family_id(interval.first);
  auto older = discards_.lower_bound({family_id, version_id, interval.first});
  std::optional<DiscardValue> prefix;
  while (older != discards_.end() && older->first.family_id == family_id &&
         older->first.version_id == version_id && older->second.first <= interval.last) {
    if (older->second.first < interval.first) {
      prefix = older->second;
    }
    if (older->first.last > interval.last) {
      older->second.first = interval.last + 1;
      break;
    }
    older = discards_.erase(older);
  }
  if (prefix) {
    discards_[{family_id, version_id, interval.first - 1}] = *prefix;
  }
  discards_[{family_id, version_id, interval.last}] = {interval.first, ++discard_sequence_};
}

uint64_t Memtable::find_discard_sequence(MapPosition position, VersionId version_id) const {
  const auto discard = discards_.lower_bound({get_family_id(position), version_id, position});
  return discard != discards_.end() && discard->first.version_id == version_id &&
                 MapInterval{discard->second.first, discard->first.last}.contains(position)
             ? discard->second.sequence
             : 0;
}

std::optional<MapEntry> Memtable::get_live_entry(const Entries::value_type& element) const {
  const auto& [position, version_id] = element.first;
  const EntryValue& value = element.second;
  if (value.sequence < discard_sequence_ &&
      (value.sequence < find_discard_sequence(position, version_id) ||
       value.sequence < find_discard_sequence(position, all_versions))) {
    return std::nullopt;
  }
  return MapEntry{position, value.pointer, version_id, value.attributes};
}

void Memtable::resolve_blocks(BlockResolver& resolver) const {
  const MapInterval interval = resolver.get_interval();
  for (auto element = entries_.lower_bound({interval.first, 0});
       element != entries_.end() && element->first.first <= interval.last; ++element) {
    if (const std::optional<MapEntry> entry = get_live_entry(*element)) {
      resolver.add(*entry);
    }
  }
  if (!discards_.empty()) {
    resolve_discards(resolver);
  }
}

void Memtable::resolve_discards(BlockResolver& resolver) const {
  const MapInterval interval = resolver.get_interval();
  const FamilyId family_id = get_family_id(interval.first);
  auto discard = discards_.lower_bound({family_id, all_versions, interval.first});
  while (discard != discards_.end() && discard->first.family_id == family_id &&
         discard->first.version_id <= resolver.get_version_id()) {
    const VersionId version_id = discard->first.version_id;
    if (discard->first.last < interval.first) {
      discard = discards_.lower_bound({family_id, version_id, interval.first});
    } else if (discard->second.first > interval.last) {
      discard = discards_.upper_bound({family_id, version_id, max_map_position});
    } else {
      resolver.add(MapRange{{discard->second.first, discard->first.last}, version_id});
      ++discard;
    }
  }
}

Task<MapSlice> Memtable::make_slice(MapContext& context) const {
  constexpr size_t charge_interval = 256;
  // Each entry can cost two searches of the discards.
  const size_t entry_weight = discards_.empty() ? 1 : 8;
  MapSlice slice;
  slice.entries.reserve(entries_.size());
  for (size_t visited_count = 0; const auto& element : entries_) {
    if (const std::optional<MapEntry> entry = get_live_entry(element)) {
      slice.entries.push_back(*entry);
    }
    if (++visited_count % charge_interval == 0) {
      co_await context.charge_records(charge_interval * entry_weight);
    }
  }
  for (const auto& [key, value] : discards_) {
    slice.ranges.push_back({{value.first, key.last}, key.version_id});
  }
  for (const FamilyId family_id : swept_family_ids_) {
    slice.ranges.push_back({MapInterval::of_family(family_id), 0, RangeKind::sweep});
  }
  slice.normalize_ranges();
  co_await context.charge_records(slice.ranges.size());
  co_return slice;
}

}  // namespace dyad
