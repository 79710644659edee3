// Lookups, and the collector's questions.
//
// A lookup is a synchronous search of the current levels. If that lacks pages, the lookup loads all
// of them at once, keeps those that it has used in the cache, and searches again from the top. So
// its result is always current, and it holds nothing that a flush or a merge must wait for.
#pragma once

#include "controller/store/block_map/map_levels.h"

namespace dyad {

class MapLookups {
 public:
  MapLookups(MapContext& context, MapLevels& levels) : context_(context), levels_(levels) {}

  // See BlockMap.
  bool try_lookup(const MapKey& first_key, std::span<BlockLookup> results);
  Task<> lookup(MapKey first_key, std::span<BlockLookup> results, DriveCause cause);
  std::optional<RangeStep> try_find_ranges(const RangeQuery& query);  // In range_search.cpp.
  Task<> load_ranges(RangeQuery query);
  Task<> check_liveness(std::span<BlockMove> moves);
  Task<> insert_moves(std::span<BlockMove> moves);

  // Sets `is_live` of each move whose key has no record in the levels from `oldest_run_index` up.
  Task<> check_absence(std::span<BlockMove> moves, size_t oldest_run_index);

 private:
  // The pages of one attempt.
  struct PageUse {
    std::vector<MapPageHandle> cached_pages;  // They may still be loading.
    std::vector<BlockPointer> absent_pages;
  };
  class Search;
  class RangeSearch;
  // Returns false if it lacks a page.
  using MoveCheck = Callback<bool(BlockMove& move, PageUse& use)>;

  // Returns null if the page must be awaited. `use` may be null.
  static const CachedMapPage* find_loaded_page(MapContext& context, const BlockPointer& pointer,
                                               PageUse* use);
  bool search_ranges(RangeCollector& collector, PageUse* use);
  bool search_levels(const MapKey& first_key, std::span<BlockLookup> results, PageUse* use,
                     size_t oldest_run_index = 0);
  Task<> repeat_until_cached(absl::FunctionRef<bool(PageUse&)> attempt, DriveCause cause);
  void start_loads(PageUse& use, DriveCause cause);
  Task<> load_pages(std::vector<MapPageHandle> pages, DriveCause cause);

  Task<> check_moves(std::span<BlockMove> moves, MoveCheck check, DriveCause cause);
  bool try_check_liveness(BlockMove& move, PageUse& use);
  bool try_check_unchanged(BlockMove& move, PageUse& use);
  bool try_insert_move(BlockMove& move, PageUse& use);

  MapContext& context_;
  MapLevels& levels_;
  uint32_t waiting_count_ = 0;
  // A load outlasts the lookup that began it, because others may be waiting for its page.
  TaskGroup loads_{context_.context.condition};
};

}  // namespace dyad
