#pragma once

#include "common/base/check.h"
#include "support/map/memory_log.h"

namespace dyad {

// One block map with synchronous calls. A block's checksum is a tag that the test chooses.
class MapFixture {
 public:
  explicit MapFixture(const BlockMapSettings& map_settings = {}, size_t cache_bytes = 64 * mib)
      : settings(map_settings), cache(cache_bytes) {
    CHECK(reopen().ok());
  }

  // Opens the durable state, as a new holder does. It finds none of its pages in the cache.
  Status reopen() {
    map.reset();
    log.emplace(store, durable_state);
    log->segment_page_count = 4096;
    return map.emplace(log->get_services(cache, *catalog), settings).open();
  }

  void run(Task<> task) { CHECK(store.run_task(std::move(task), 1h)); }

  void write_blocks(MapKey key, uint64_t count, uint64_t tag, uint64_t stride = 1) {
    for (; count > 0; --count, key.block_index += stride) {
      map->insert(key, {log->append_page(StreamKind::destage, key, tag)});
    }
  }
  // Merges everything into the base, and reopens the map.
  void settle_and_reopen() {
    run(map->finish_merges());
    run(log->commit_root());
    CHECK(reopen().ok());
  }
  std::vector<BlockLookup> look_up(const MapKey& key, size_t count = 1) {
    std::vector<BlockLookup> results(count);
    run(map->lookup(key, results));
    return results;
  }

  const BlockMapSettings settings;
  StoreFixture store{1};
  MapPageCache cache;
  const VersionCatalog chain_catalog{};
  const VersionCatalog* catalog = &chain_catalog;  // A change takes effect at reopen.
  LogState durable_state;
  std::optional<MemoryLog> log;
  std::optional<BlockMap> map;
};

}  // namespace dyad
