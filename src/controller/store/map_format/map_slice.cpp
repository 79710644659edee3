#include "controller/store/map_format/map_slice.h"

#include <algorithm>

namespace dyad {
namespace {

using EntrySpan = std::span<const MapEntry>;
using RangeSpan = std::span<const MapRange>;

RangeSpan select_kind(RangeSpan ranges, RangeKind kind) {
  return std::ranges::equal_range(ranges, kind, {}, &MapRange::kind);
}

bool has_discard(RangeSpan discards, VersionId version_id, MapPosition position) {
  const auto successor = std::ranges::upper_bound(
      discards, std::tuple(RangeKind::discard, version_id, position), {}, &MapRange::get_order);
  return successor != discards.begin() && successor[-1].version_id == version_id &&
         successor[-1].interval.contains(position);
}

bool is_lost(RangeSpan lost_ranges, VersionId version_id, MapPosition position) {
  return std::ranges::any_of(lost_ranges, [&](const MapRange& range) {
    return version_id <= range.version_id && range.interval.contains(position);
  });
}

// Removes `interval` from the ranges that `is_affected` selects.
void subtract_interval(std::vector<MapRange>& ranges, MapInterval interval, auto is_affected) {
  std::vector<MapRange> remainders;
  for (const MapRange& range : ranges) {
    if (!range.interval.overlaps(interval) || !is_affected(range)) {
      remainders.push_back(range);
      continue;
    }
    if (range.interval.first < interval.first) {
      remainders.emplace_back(range).interval.last = interval.first - 1;
    }
    if (range.interval.last > interval.last) {
      remainders.emplace_back(range).interval.first = interval.last + 1;
    }
  }
  ranges = std::move(remainders);
}

// Removes the entries of the first position from `entries`, and returns them.
EntrySpan take_row(EntrySpan& entries) {
  size_t count = 1;
  while (count < entries.size() && entries[count].position == entries[0].position) {
    ++count;
  }
  return std::exchange(entries, entries.subspan(count)).first(count);
}

// Returns the entry of `row` that `version_id` reads, or null. A row can have an entry of each of
// thousands of clones and snapshots, so each step skips those above the next ancestor.
const MapEntry* find_inherited_entry(EntrySpan row, VersionId version_id,
                                     const VersionCatalog& catalog) {
  for (;;) {
    row = {row.begin(), std::ranges::upper_bound(row, version_id, {}, &MapEntry::version_id)};
    if (row.empty() || row.back().version_id == version_id) {
      return row.empty() ? nullptr : &row.back();
    }
    version_id = catalog.find_ancestor(get_family_id(row.back().position), version_id,
                                       row.back().version_id);
  }
}

// For each version of some entries of one family, the number of readable versions that are it or
// descend from it.
class ReaderCounts {
 public:
  ReaderCounts(EntrySpan entries, const VersionCatalog& catalog)
      : versions_(entries.begin(), entries.end()) {
    std::ranges::sort(versions_, {}, &MapEntry::version_id);
    versions_.erase(std::ranges::unique(versions_, {}, &MapEntry::version_id).begin(),
                    versions_.end());
    counts_.resize(versions_.size());
    const auto add_to_ancestor = [&](EntrySpan candidates, VersionId version_id, size_t count) {
      if (const MapEntry* ancestor = find_inherited_entry(candidates, version_id, catalog)) {
        counts_[ancestor - versions_.data()] += count;
      }
    };
    for (const VersionId reader_id :
         catalog.get_readable_versions(get_family_id(entries.front().position))) {
      add_to_ancestor(versions_, reader_id, 1);
    }
    for (size_t index = versions_.size(); index-- > 0;) {
      add_to_ancestor(EntrySpan(versions_).first(index), versions_[index].version_id,
                      counts_[index]);
    }
  }

  size_t get_count(VersionId version_id) const {
    return counts_[std::ranges::lower_bound(versions_, version_id, {}, &MapEntry::version_id) -
                   versions_.begin()];
  }

 private:
  std::vector<MapEntry> versions_;  // Any one entry of each, ascending by version.
  std::vector<size_t> counts_;
};

// An entry's readers are those of its version, less those of the entries that hide it.
void append_unreadable_entries(EntrySpan family_entries, const VersionCatalog& catalog,
                               std::vector<MapEntry>& unreadable_entries) {
  const auto is_deleted = [&](const MapEntry& entry) {
    return catalog.is_deleted(get_family_id(entry.position), entry.version_id);
  };
  if (std::ranges::none_of(family_entries, is_deleted)) {
    return;
  }
  const ReaderCounts version_counts(family_entries, catalog);
  std::vector<size_t> reader_counts;
  while (!family_entries.empty()) {
    const EntrySpan row = take_row(family_entries);
    reader_counts.resize(row.size());
    for (size_t index = 0; index < row.size(); ++index) {
      reader_counts[index] = version_counts.get_count(row[index].version_id);
      if (const MapEntry* hidden =
              find_inherited_entry(row.first(index), row[index].version_id, catalog)) {
        reader_counts[hidden - row.data()] -= reader_counts[index];
      }
    }
    for (size_t index = 0; index < row.size(); ++index) {
      if (reader_counts[index] == 0 && is_deleted(row[index])) {
        unreadable_entries.push_back(row[index]);
      }
    }
  }
}

// Adds a point tombstone for each of `discards` that may hide an entry of `row`.
void add_point_tombstones(std::vector<MapEntry>& row, RangeSpan discards) {
  const MapEntry oldest = row.front();
  const auto entry_count = static_cast<ptrdiff_t>(row.size());
  for (const MapRange& discard : discards) {
    if (discard.version_id > oldest.version_id &&
        !std::ranges::binary_search(row.begin(), row.begin() + entry_count, discard.version_id, {},
                                    &MapEntry::version_id)) {
      row.push_back({oldest.position, {}, discard.version_id, {.is_tombstone = 1}});
    }
  }
  std::ranges::sort(row, {}, &MapEntry::version_id);
}

std::vector<MapEntry> reduce_entries(const MapSlice& slice, const VersionCatalog& catalog) {
  const RangeSpan lost_ranges = select_kind(slice.ranges, RangeKind::lost);
  const RangeSpan discards = select_kind(slice.ranges, RangeKind::discard);
  std::vector<MapRange> later_discards(discards.begin(), discards.end());
  std::ranges::sort(later_discards, std::greater(),
                    [](const MapRange& range) { return range.interval.first; });
  std::vector<MapRange> current_discards;
  std::vector<MapEntry> row;
  std::vector<MapEntry> kept_entries;
  kept_entries.reserve(slice.entries.size());
  for (EntrySpan remaining = slice.entries; !remaining.empty();) {
    const EntrySpan stored_row = take_row(remaining);
    const MapPosition position = stored_row.front().position;
    while (!later_discards.empty() && later_discards.back().interval.first <= position) {
      current_discards.push_back(later_discards.back());
      later_discards.pop_back();
    }
    std::erase_if(current_discards,
                  [&](const MapRange& range) { return range.interval.last < position; });
    row.assign(stored_row.begin(), stored_row.end());
    add_point_tombstones(row, current_discards);

    const size_t row_index = kept_entries.size();
    const auto hides_block = [&](VersionId version_id) {
      return has_inherited_block(EntrySpan(kept_entries).subspan(row_index), version_id, catalog) ||
             is_lost(lost_ranges, all_versions, position);
    };
    for (const MapEntry& entry : row) {
      if (!entry.is_tombstone() || hides_block(entry.version_id)) {
        kept_entries.push_back(entry);
      }
    }
  }
  return kept_entries;
}

std::vector<MapRange> reduce_ranges(RangeSpan ranges, const VersionCatalog& catalog) {
  const RangeSpan discards = select_kind(ranges, RangeKind::discard);
  const RangeSpan lost_ranges = select_kind(ranges, RangeKind::lost);
  std::vector<MapRange> kept_ranges(lost_ranges.begin(), lost_ranges.end());
  for (const MapRange& lost : lost_ranges) {
    for (const MapRange& discard : discards) {
      if (discard.version_id != all_versions && discard.interval.overlaps(lost.interval) &&
          !catalog.is_dead(get_family_id(discard.interval.first), discard.version_id)) {
        kept_ranges.emplace_back(discard).interval = discard.interval.intersect(lost.interval);
      }
    }
  }
  for (const MapRange& discard : discards) {
    if (discard.version_id == all_versions) {
      subtract_interval(kept_ranges, discard.interval, [](const MapRange&) { return true; });
    }
  }
  return kept_ranges;
}

}  // namespace

std::span<const MapEntry> MapSlice::find_entries(MapInterval interval) const {
  const auto begin = std::ranges::lower_bound(entries, interval.first, {}, &MapEntry::position);
  return {begin,
          std::ranges::upper_bound(begin, entries.end(), interval.last, {}, &MapEntry::position)};
}

MapSlice MapSlice::clip(MapInterval interval) const {
  const EntrySpan selected = find_entries(interval);
  MapSlice result{.entries = {selected.begin(), selected.end()}};
  for (const MapRange& range : ranges) {
    if (interval.is_well_formed() && range.interval.overlaps(interval)) {
      result.ranges.emplace_back(range).interval = range.interval.intersect(interval);
    }
  }
  return result;
}

void MapSlice::append(const MapSlice& other) {
  entries.insert(entries.end(), other.entries.begin(), other.entries.end());
  ranges.insert(ranges.end(), other.ranges.begin(), other.ranges.end());
}

void MapSlice::normalize_ranges() {
  std::ranges::sort(ranges, {}, &MapRange::get_order);
  size_t kept_count = 0;
  for (const MapRange& range : ranges) {
    MapRange* previous = kept_count > 0 ? &ranges[kept_count - 1] : nullptr;
    if (previous != nullptr && previous->kind == range.kind &&
        previous->version_id == range.version_id &&
        range.interval.first <= previous->interval.last + 1) {
      previous->interval.last = std::max(previous->interval.last, range.interval.last);
    } else {
      ranges[kept_count++] = range;
    }
  }
  ranges.resize(kept_count);
}

MapSlice overlay_slices(const MapSlice& newer, const MapSlice& older,
                        std::vector<MapEntry>& dead_entries) {
  const RangeSpan discards = select_kind(newer.ranges, RangeKind::discard);
  const RangeSpan lost_ranges = select_kind(newer.ranges, RangeKind::lost);
  const auto is_covered = [&](const MapEntry& entry) {
    return has_discard(discards, entry.version_id, entry.position) ||
           has_discard(discards, all_versions, entry.position) ||
           is_lost(lost_ranges, entry.version_id, entry.position);
  };

  MapSlice result{.ranges = older.ranges};
  result.entries.reserve(newer.entries.size() + older.entries.size());
  auto next = newer.entries.begin();
  const auto end = newer.entries.end();
  for (const MapEntry& entry : older.entries) {
    for (; next != end && next->get_order() < entry.get_order(); ++next) {
      result.entries.push_back(*next);
    }
    const bool is_dead = (next != end && next->get_order() == entry.get_order()) ||
                         (!newer.ranges.empty() && is_covered(entry));
    (is_dead ? dead_entries : result.entries).push_back(entry);
  }
  result.entries.insert(result.entries.end(), next, end);

  // The lost page may have had writes that followed an older discard.
  for (const MapRange& lost : lost_ranges) {
    subtract_interval(result.ranges, lost.interval, [&](const MapRange& range) {
      return range.kind == RangeKind::discard && range.version_id != all_versions &&
             range.version_id <= lost.version_id;
    });
  }
  result.ranges.insert(result.ranges.end(), newer.ranges.begin(), newer.ranges.end());
  result.normalize_ranges();
  return result;
}

bool has_inherited_block(EntrySpan row, VersionId version_id, const VersionCatalog& catalog) {
  const MapEntry* inherited = find_inherited_entry(row, version_id, catalog);
  return inherited != nullptr && !inherited->is_tombstone();
}

void reduce_tombstones(MapSlice& slice, const VersionCatalog& catalog) {
  if (!slice.ranges.empty() || std::ranges::any_of(slice.entries, &MapEntry::is_tombstone)) {
    slice.entries = reduce_entries(slice, catalog);
    slice.ranges = reduce_ranges(slice.ranges, catalog);
    slice.normalize_ranges();
  }
}

std::vector<MapEntry> find_unreadable_entries(const MapSlice& slice,
                                              const VersionCatalog& catalog) {
  std::vector<MapEntry> unreadable_entries;
  for (EntrySpan remaining = slice.entries; !remaining.empty();) {
    const FamilyId family_id = get_family_id(remaining.front().position);
    const EntrySpan family_entries = slice.find_entries(MapInterval::of_family(family_id));
    remaining = remaining.subspan(family_entries.size());
    if (catalog.has_deleted_versions(family_id)) {
      append_unreadable_entries(family_entries, catalog, unreadable_entries);
    }
  }
  return unreadable_entries;
}

}  // namespace dyad
