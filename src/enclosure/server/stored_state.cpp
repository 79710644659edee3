#include "enclosure/server/stored_state.h"

namespace dyad::enclosure {

void apply_update(const StateUpdate& update, StoredState& state) {
  auto& reservations = state.table.reservations;
  state.table.generation = update.generation.value_or(state.table.generation);
  for (const auto& [volume_id, reservation] : update.reservations) {
    Reservation& stored = reservations[volume_id];
    const uint64_t marker = stored.marker;
    stored = reservation;
    stored.marker = marker;
  }
  for (const auto& [volume_id, marker] : update.markers) {
    reservations[volume_id].marker = marker;
  }
  for (const VolumeId volume_id : update.removed_volumes) {
    reservations.erase(volume_id);
  }
  for (const auto& [cache_id, record] : update.caches) {
    state.caches[cache_id] = record;
  }
  for (const CacheId cache_id : update.removed_caches) {
    state.caches.erase(cache_id);
  }
}

}  // namespace dyad::enclosure
