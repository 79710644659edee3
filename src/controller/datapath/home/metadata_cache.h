#pragma once

#include <deque>
#include <functional>
#include <utility>

#include "common/base/intrusive_list.h"
#include "common/format/checksum_table.h"
#include "common/format/map_node.h"
#include "common/protocol/enclosure_protocol.h"

namespace dyad {

enum class SectorState : uint8_t {
  ready,
  unrepaired,  // It has one good copy. Reads may use it, and writes may not.
  loading,
  failed,  // A command failed, so the image may differ from the drives.
};

struct SectorKey {
  uint64_t owner_id = 0;  // See MetadataCache::allocate_owner_id.
  uint64_t address = 0;   // Of the first copy.

  bool operator==(const SectorKey&) const = default;
};

// The image in memory of a table sector or a map node.
struct MetadataSector {
  SectorKey key;
  SectorState state = SectorState::loading;
  DriveStatus status = DriveStatus::ok;  // Why it is `unrepaired` or `failed`.

  // MetadataCache's fields. While the sector is pinned, MetadataIo uses the two list links.
  bool is_indexed = false;
  uint32_t pin_count = 0;
  MetadataSector* previous = nullptr;
  MetadataSector* next = nullptr;
  MetadataSector* next_in_bucket = nullptr;

  // MetadataIo's fields.
  std::optional<MapNodeId> node_id;  // Empty for a table sector.
  MetadataSector* next_in_command = nullptr;
  uint64_t version = 0;  // Counts the changes of the image.
  uint64_t sent_version = 0;
  uint64_t stored_version = 0;
  uint32_t command_count = 0;
  uint32_t current_copies = 0;  // Bit i is set if copy i of a node was read and equals the image.
  uint32_t unreadable_copies = 0;  // Bit i is set if the read of copy i failed.
  uint32_t table_sequence = 0;     // See TableVersion.
  bool has_blank_copy = false;
  bool has_unreadable_copy = false;  // That is why it is `unrepaired`.
  bool is_reading = false;
  bool needs_second_copy = false;  // Of a table sector, in its next write.

  union {
    TableSector table;
    MapNode node;
  } image{};

  // Returns whether the drives failed to read it.
  bool is_unreadable() const {
    return state == SectorState::failed && status == DriveStatus::media_error && version == 0;
  }
};

// One shard's metadata sectors, with LRU eviction. A pinned sector is never evicted, so all users
// of a sector share one image, and the cache exceeds its capacity if every sector is pinned.
class MetadataCache {
 public:
  explicit MetadataCache(size_t sector_capacity) : sector_capacity_(sector_capacity) {}

  // Returns a key prefix that no sector has. An owner drops its sectors by abandoning its ID.
  uint64_t allocate_owner_id() { return ++last_owner_id_; }

  MetadataSector* find_sector(SectorKey key);
  // Returns a zeroed sector in the state `loading`, which the caller pins before the next call.
  MetadataSector& insert_sector(SectorKey key);
  // Hides a pinned sector from find_sector.
  void drop_sector(MetadataSector& sector);

  void pin_sector(MetadataSector& sector);
  void unpin_sector(MetadataSector& sector);

  size_t get_sector_count() const { return sectors_.size(); }

  void check_invariants() const;

 private:
  MetadataSector*& get_bucket(SectorKey key);

  const size_t sector_capacity_;
  uint64_t last_owner_id_ = 0;
  std::deque<MetadataSector> sectors_;
  std::vector<MetadataSector*> buckets_;
  IntrusiveList<MetadataSector, std::identity> unpinned_;  // In the order of eviction.
};

// Pins a sector for its lifetime.
class SectorPin {
 public:
  SectorPin() = default;
  SectorPin(MetadataCache& cache, MetadataSector& sector) : cache_(&cache), sector_(&sector) {
    cache.pin_sector(sector);
  }
  SectorPin(SectorPin&& other) noexcept { *this = std::move(other); }
  SectorPin& operator=(SectorPin&& other) noexcept {
    std::swap(cache_, other.cache_);
    std::swap(sector_, other.sector_);
    return *this;
  }
  ~SectorPin() {
    if (sector_ != nullptr) {
      cache_->unpin_sector(*sector_);
    }
  }

  explicit operator bool() const { return sector_ != nullptr; }
  MetadataSector& operator*() const { return *sector_; }
  MetadataSector* operator->() const { return sector_; }

 private:
  MetadataCache* cache_ = nullptr;
  MetadataSector* sector_ = nullptr;
};

}  // namespace dyad
