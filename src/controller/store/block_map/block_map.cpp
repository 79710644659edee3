#include "controller/store/block_map/block_map.h"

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
  const StatusOr<std::vector<StoredRun>> runs =
      decode_map_state(view_bytes(context_.root.get_section(RootSection::block_map)));
  if (!runs.ok()) {
    return runs.status();
  }
  for (const StoredRun& run : *runs) {
    levels_.runs.push_back({run, levels_.runs.size()});
  }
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
}

bool BlockMap::is_memtable_full() const {
  return levels_.memtable.get_record_count() >= context_.settings.memtable_record_count;
}

BlockMapStatistics BlockMap::get_statistics() const {
  BlockMapStatistics statistics = context_.counters;
  for (const MapRun& run : levels_.runs) {
    statistics.run_count += run.root.is_null() ? 0 : 1;
    statistics.leaf_count += run.root.leaf_count;
  }
  statistics.merge_debt_bytes = estimate_merge_debt_bytes(levels_.runs);
  return statistics;
}

}  // namespace dyad
