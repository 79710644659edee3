#include "controller/store/block_map/block_map.h"

#include <ranges>
#include "common/base/check.h"

namespace dyad {

BlockMap::BlockMap(const MapServices& services, const BlockMapSettings& settings)
    : context_(services, settings) {
  CHECK(settings.size_ratio > 0 && settings.step_leaf_count > 0 &&
        settings.max_waiting_lookup_count > 0 && settings.max_leaf_record_count >= 2 &&
        settings.max_index_child_count >= 2);
  CHECK_GE(services.root.get_max_section_bytes(RootSection::block_map), max_map_state_bytes);
}

Status BlockMap::open() {
  CHECK(levels_.runs.empty());
  ASSIGN_OR_RETURN(MapState state,
                   decode_map_state(view_bytes(context_.root.get_section(RootSection::block_map))));
  for (const StoredRun& run : state.runs) {
    levels_.runs.push_back({run, levels_.runs.size()});
  }
  counters_.open(std::move(state.counters));
  writer_.start_merges();
  return {};
}

void BlockMap::insert(const MapKey& key, const MapValue& value) {
  CHECK(is_valid_key(key, 1));
  levels_.memtable.insert(MapEntry::from_value(get_position(key), key.version_id, value));
}

void BlockMap::discard(const MapKey& first_key, uint64_t block_count) {
  CHECK(is_valid_key(first_key, block_count));
  if (block_count > 0) {
    const MapPosition first = get_position(first_key);
    levels_.memtable.discard({first, first + block_count - 1}, first_key.version_id);
  }
}

void BlockMap::drop_family(FamilyId family_id) {
  CHECK_LE(family_id, max_family_id);
  levels_.memtable.discard(MapInterval::of_family(family_id), all_versions);
}

void BlockMap::request_sweep(FamilyId family_id) {
  CHECK_LE(family_id, max_family_id);
  levels_.memtable.request_sweep(family_id);
  ++context_.counters.sweep_count;
}

bool BlockMap::is_memtable_full() const {
  return levels_.memtable.get_record_count() >= context_.settings.memtable_record_count;
}

Task<std::vector<SummaryEntry>> BlockMap::find_segment_pages(SegmentLayout layout) {
  absl::btree_map<BlockAddress, SummaryEntry> pages;
  const auto add_page = [&](const SummaryEntry& page) {
    if (page.address.segment_id == layout.id && page.address.generation == layout.generation) {
      pages.emplace(page.address, page);
    }
  };
  for (MapPosition first = 0; first <= max_map_position;) {
    const MapScanStep step = co_await scan({first});
    std::ranges::for_each(step.pages, add_page);
    for (const MapEntry& entry : step.entries) {
      add_page({make_map_key(entry.position, entry.version_id), entry.pointer.address,
                entry.pointer.checksum});
    }
    first = step.interval.last + 1;
  }
  for (MapPosition first = 0; first <= max_map_position;) {
    const MapScanStep step = co_await counters_.scan(first);
    std::ranges::for_each(step.pages, add_page);
    first = step.interval.last + 1;
  }
  const auto values = std::views::values(pages);
  co_return std::vector(values.begin(), values.end());
}

BlockMapStatistics BlockMap::get_statistics() const {
  BlockMapStatistics statistics = context_.counters;
  for (const MapRun& run : levels_.runs) {
    statistics.run_count += run.root.is_null() ? 0 : 1;
    statistics.leaf_count += run.root.leaf_count;
    statistics.has_sweeps |= run.root.has_sweeps != 0;
  }
  statistics.unmerged_leaf_count =
      levels_.runs.empty() ? 0 : statistics.leaf_count - levels_.runs.front().root.leaf_count;
  statistics.leaf_count += counters_.get_stored().root.leaf_count;
  statistics.merge_debt_bytes = estimate_merge_debt_bytes(levels_.runs);
  return statistics;
}

}  // namespace dyad
