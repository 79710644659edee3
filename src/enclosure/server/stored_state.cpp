#include "enclosure/server/stored_state.h"

#include "common/format/features.h"

namespace dyad::enclosure {

void apply_update(const StateUpdate& update, StoredState& state) {
  auto& reservations = state.table.reservations;
  if (update.is_snapshot) {
    reservations.clear();
    state.caches.clear();
    state.table.records = update.records;
  }
  state.table.records.apply_changes(update.record_changes);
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
  state.history = update.history;
  if (update.reservations.contains(system_volume_id)) {
    derive_drive_use(state);
  }
}

void derive_drive_use(StoredState& state) {
  state.drive_use = find_drive_use(state.table.reservations);
  if (state.drive_use) {
    // After a rollback, firmware that knows no DriveUse must not allocate the copies' area.
    const std::optional<uint32_t> level = find_format_level(state.table.reservations);
    const bool is_rolled_back = level && !has_feature(*level, Feature::store);
    const uint64_t used_bytes = state.drive_use->drive_sizes.back();
    state.table.drive_bytes =
        is_rolled_back ? used_bytes : std::max(state.table.drive_bytes, used_bytes);
  }
}

StateUpdate make_snapshot(StoredState state, const StateUpdate& update) {
  apply_update(update, state);
  StateUpdate snapshot{.generation = state.table.generation,
                       .reservations = std::move(state.table.reservations),
                       .caches = std::move(state.caches),
                       .history = std::move(state.history),
                       .is_snapshot = true,
                       .records = std::move(state.table.records)};
  for (const auto& [volume_id, reservation] : snapshot.reservations) {
    snapshot.markers.emplace_hint(snapshot.markers.end(), volume_id, reservation.marker);
  }
  return snapshot;
}

bool permits_records_after(const ReservationTable& table,
                           const std::map<VolumeId, Reservation>& updates) {
  if (const std::optional<bool> is_permitted = permits_records(updates)) {
    return *is_permitted;
  }
  return !table.records.is_empty() || permits_records(table.reservations).value_or(false);
}

StorePosition get_position(const StoredState& state) {
  if (!state.history || state.history->runs.empty()) {
    const auto counter = state.caches.find(commit_counter_id);
    return {.generation = state.table.generation,
            .commit_count = counter != state.caches.end() ? counter->second.max_sequence : 0};
  }
  return {.generation = state.table.generation,
          .base_generation = state.history->counters.base_generation,
          .commit_count = state.history->counters.commit_count,
          .run_id = state.history->runs.back().id};
}

StoreSummary summarize_state(const StoredState& state) {
  StoreSummary summary = summarize_table(state.table);
  summary.enclosure_id = state.enclosure_id;
  summary.position = get_position(state);
  if (state.history) {
    summary.runs = state.history->runs;
  }
  return summary;
}

}  // namespace dyad::enclosure
