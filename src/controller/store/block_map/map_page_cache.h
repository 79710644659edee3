// The pages of the block maps of one shard, with CLOCK replacement.
//
// A page to which a task has a reference is not evicted. Only such pages exceed the capacity, and
// BlockMapSettings bounds them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "common/base/intrusive_list.h"
#include "controller/store/map_format/map_page.h"

namespace dyad {

struct MapPageKey {
  uint64_t owner_id = 0;  // Each BlockMap has its own, since addresses are private to a partition.
  BlockPointer pointer;

  bool operator==(const MapPageKey&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const MapPageKey& key) {
    return State::combine(std::move(state), key.pointer.address.to_bits(), key.owner_id);
  }
};

struct CachedMapPage {
  enum class State : uint8_t { loading, valid, lost };

  explicit CachedMapPage(const MapPageKey& page_key) : key(page_key) {}

  // Returns null if the page is lost, or is not what `reference` describes.
  const MapPage* get_page(const ChildReference& reference) const {
    return state == State::valid && page.matches(reference) ? &page : nullptr;
  }
  // An index page serves many leaves, so it outlasts more passes of the clock.
  void record_use() { remaining_pass_count = page.header.height > 0 ? 4 : 1; }

  const MapPageKey key;
  CachedMapPage* previous = nullptr;
  CachedMapPage* next = nullptr;
  State state = State::loading;
  uint8_t remaining_pass_count = 0;
  MapPage page;
};
using MapPageHandle = std::shared_ptr<CachedMapPage>;

class MapPageCache {
 public:
  explicit MapPageCache(size_t capacity_bytes);

  uint64_t allocate_owner_id() { return ++last_owner_id_; }
  size_t get_page_count() const { return pages_.size(); }
  bool is_full() const { return pages_.size() >= page_capacity_; }

  // The result is valid until the next insert or erase. It is null if the page is absent.
  const MapPageHandle* find_page(const MapPageKey& key) const {
    const auto page = pages_.find(key);
    return page != pages_.end() ? &page->second : nullptr;
  }
  // Replaces a page with the same key.
  void insert_page(MapPageHandle page);
  void erase_page(const MapPageKey& key);

 private:
  bool evict_page();

  const size_t page_capacity_;
  uint64_t last_owner_id_ = 0;
  absl::flat_hash_map<MapPageKey, MapPageHandle> pages_;
  IntrusiveList<CachedMapPage, std::identity> clock_;
};

}  // namespace dyad
