#include "enclosure/server/cache_registry.h"

#include <algorithm>
#include "common/base/check.h"

namespace dyad::enclosure {

CacheRegistry::CacheRegistry(std::map<CacheId, CacheRecord> records)
    : records_(std::move(records)) {
  for (const auto& [cache_id, record] : records_) {
    last_use_ = std::max(last_use_, record.last_use);
  }
}

uint64_t CacheRegistry::record_sequence(CacheId cache_id, uint64_t sequence) {
  if (sequence == 0 && !records_.contains(cache_id)) {
    return 0;
  }
  CacheRecord& record = records_[cache_id];
  const uint64_t previous_sequence = record.max_sequence;
  record = {.max_sequence = std::max(previous_sequence, sequence), .last_use = ++last_use_};
  changed_ids_.insert(cache_id);
  if (records_.size() > max_cache_count) {
    const auto oldest = std::ranges::min_element(
        records_, {}, [](const auto& entry) { return entry.second.last_use; });
    changed_ids_.insert(oldest->first);
    records_.erase(oldest);
  }
  DEBUG_ONLY(check_invariants());
  return previous_sequence;
}

void CacheRegistry::take_changes(StateUpdate& update) {
  for (const CacheId cache_id : changed_ids_) {
    if (const auto entry = records_.find(cache_id); entry != records_.end()) {
      update.caches.insert(*entry);
    } else {
      update.removed_caches.push_back(cache_id);
    }
  }
  changed_ids_.clear();
}

void CacheRegistry::check_invariants() const { DCHECK_LE(records_.size(), max_cache_count); }

}  // namespace dyad::enclosure
