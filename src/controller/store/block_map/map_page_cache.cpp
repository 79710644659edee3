#include "controller/store/block_map/map_page_cache.h"

namespace dyad {
namespace {

// With its share of the hash table, and the allocator's header.
constexpr size_t cached_page_bytes = sizeof(CachedMapPage) + 128;
// An eviction that has passed this many pages takes the next, even if it was recently used.
constexpr size_t max_spared_page_count = 256;
// One that has met this many pages to which tasks refer leaves the excess to the next insert.
constexpr size_t max_referenced_page_count = 16;

}  // namespace

MapPageCache::MapPageCache(size_t capacity_bytes)
    : page_capacity_(capacity_bytes / cached_page_bytes) {
  pages_.reserve(page_capacity_);  // Growing a large table would stall the reactor.
}

void MapPageCache::insert_page(MapPageHandle page) {
  const MapPageKey key = page->key;
  erase_page(key);
  while (is_full() && evict_page()) {
  }
  clock_.push_back(*page);
  pages_[key] = std::move(page);
}

void MapPageCache::erase_page(const MapPageKey& key) {
  if (const auto page = pages_.find(key); page != pages_.end()) {
    clock_.erase(*page->second);
    pages_.erase(page);
  }
}

bool MapPageCache::evict_page() {
  const size_t referenced_limit = std::min(max_referenced_page_count, clock_.size());
  for (size_t spared_count = 0, referenced_count = 0; referenced_count < referenced_limit;) {
    CachedMapPage& page = *clock_.front();
    if (page.remaining_pass_count > 0 && spared_count < max_spared_page_count) {
      --page.remaining_pass_count;
      ++spared_count;
    } else if (find_page(page.key)->use_count() == 1) {
      erase_page(page.key);
      return true;
    } else {
      ++referenced_count;
    }
    clock_.push_back(clock_.pop_front());
  }
  return false;
}

}  // namespace dyad
