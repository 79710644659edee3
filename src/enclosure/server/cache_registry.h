#pragma once

#include <set>

#include "enclosure/server/stored_state.h"

namespace dyad::enclosure {

// The highest sequence number received for each cache ID (safety rule 11), durable or not yet.
class CacheRegistry {
 public:
  static constexpr size_t max_cache_count = 1024;

  explicit CacheRegistry(std::map<CacheId, CacheRecord> records);

  // Returns the previous maximum, or 0. A `sequence` of 0 does not register an unknown ID.
  uint64_t record_sequence(CacheId cache_id, uint64_t sequence);

  // Adds the changes since the last call to `update`.
  void take_changes(StateUpdate& update);

 private:
  void check_invariants() const;

  std::map<CacheId, CacheRecord> records_;
  std::set<CacheId> changed_ids_;
  uint64_t last_use_ = 0;
};

}  // namespace dyad::enclosure
