// Everything that the enclosure stores apart from drive contents.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/format/reservation.h"

namespace dyad::enclosure {

struct CacheRecord {
  uint64_t max_sequence = 0;
  uint64_t last_use = 0;  // Higher for a more recently used cache ID.
};

struct StoredState {
  ReservationTable table;
  std::map<CacheId, CacheRecord> caches;
};

// An idempotent change to a StoredState. Its fields apply in order.
struct StateUpdate {
  std::optional<uint64_t> generation;
  std::map<VolumeId, Reservation> reservations;  // Their `marker` fields are ignored.
  std::map<VolumeId, uint64_t> markers;          // Includes every new reservation.
  std::vector<VolumeId> removed_volumes;
  std::map<CacheId, CacheRecord> caches;
  std::vector<CacheId> removed_caches;
};

void apply_update(const StateUpdate& update, StoredState& state);

}  // namespace dyad::enclosure
