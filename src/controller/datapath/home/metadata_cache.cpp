#include "controller/datapath/home/metadata_cache.h"

#include "common/base/check.h"

namespace dyad {

MetadataSector* MetadataCache::find_sector(SectorKey key) {
  MetadataSector* sector = get_bucket(key);
  while (sector != nullptr && sector->key != key) {
    sector = sector->next_in_bucket;
  }
  return sector;
}

MetadataSector& MetadataCache::insert_sector(SectorKey key) {
  DCHECK(find_sector(key) == nullptr);
  const bool should_reuse =
      !unpinned_.empty() && (sectors_.size() >= sector_capacity_ || !unpinned_.front()->is_indexed);
  MetadataSector& sector = should_reuse ? unpinned_.pop_front() : sectors_.emplace_back();
  drop_sector(sector);
  sector = {.key = key, .is_indexed = true};
  sector.next_in_bucket = std::exchange(get_bucket(key), &sector);
  unpinned_.push_back(sector);
  return sector;
}

void MetadataCache::drop_sector(MetadataSector& sector) {
  if (!std::exchange(sector.is_indexed, false)) {
    return;
  }
  MetadataSector** link = &get_bucket(sector.key);
  while (*link != &sector) {
    link = &(*link)->next_in_bucket;
  }
  *link = sector.next_in_bucket;
}

void MetadataCache::pin_sector(MetadataSector& sector) {
  if (sector.pin_count++ == 0) {
    unpinned_.erase(sector);
  }
}

void MetadataCache::unpin_sector(MetadataSector& sector) {
  DCHECK_GT(sector.pin_count, 0U);
  if (--sector.pin_count == 0) {
    unpinned_.insert_after(sector.is_indexed ? unpinned_.back() : nullptr, sector);
  }
}

MetadataSector*& MetadataCache::get_bucket(SectorKey key) {
  if (buckets_.empty()) {
    buckets_.resize(std::bit_ceil(sector_capacity_));  // Format level 2 never needs them.
  }
  constexpr uint64_t multiplier = 0x9E3779B97F4A7C15;
  const uint64_t hash = (key.owner_id * multiplier + key.address / sector_bytes) * multiplier;
  return buckets_[(hash >> 32) * buckets_.size() >> 32];
}

void MetadataCache::check_invariants() const {
  DCHECK_LE(unpinned_.size(), sectors_.size());
  DCHECK(unpinned_.empty() || unpinned_.front()->pin_count == 0);
}

}  // namespace dyad
