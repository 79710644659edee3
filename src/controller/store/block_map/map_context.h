// What the parts of one BlockMap share.
#pragma once

#include "controller/store/block_map/map_page_cache.h"
#include "controller/store/block_map/map_types.h"
#include "controller/store/runtime/page_io.h"
#include "controller/store/runtime/root_committer.h"
#include "controller/store/runtime/store_context.h"

namespace dyad {

struct MapServices {
  StoreContext& context;
  SegmentPool& pool;
  RootCommitter& root;
  PageWriter& writer;  // Of StreamKind::map.
  PageReader& reader;
  MapPageCache& cache;
  const VersionCatalog& catalog;
  // A predicate for the context's condition. A merge that no flush waits for needs it for each
  // step.
  std::function<bool()> allows_merge = [] { return true; };
};

class MapContext : public MapServices {
 public:
  MapContext(const MapServices& services, const BlockMapSettings& map_settings)
      : MapServices(services), settings(map_settings) {}

  MapPageKey get_page_key(const BlockPointer& pointer) const { return {owner_id_, pointer}; }
  // Sets the state of a page that has just been read.
  void validate_page(CachedMapPage& page, bool is_lost);
  // Accounts for a loop over `record_count` records, and yields if the callback has run long.
  Task<> charge_records(size_t record_count);

  const BlockMapSettings settings;
  BlockMapStatistics counters;  // Only those that accumulate.

 private:
  const uint64_t owner_id_ = cache.allocate_owner_id();
  size_t charged_record_count_ = 0;  // Since the last yield.
};

}  // namespace dyad
