// Random commits of the enclosure's store.
#pragma once

#include <random>

#include "enclosure/server/record_base.h"

namespace dyad {

// Returns the commit that follows `state` in its run.
inline enclosure::StateUpdate draw_state_update(std::mt19937_64& random,
                                                const enclosure::StoredState& state) {
  enclosure::StateUpdate update{
      .history = state.history.value_or(enclosure::StoreHistory{
          .counters = {.base_generation = random()}, .runs = {{random(), 1}, {random() | 1, 2}}})};
  ++update.history->counters.commit_count;
  update.history->counters.used_bytes = random();
  update.history->counters.change_counts.at(random() % drive_count) = random();
  if (random() % 2 == 0) {
    update.generation = state.table.generation + 1;
    const auto id = static_cast<VolumeId>(random() % 8);
    update.reservations[id] = {.epoch = static_cast<Epoch>(random()),
                               .holder_slot = all_slots.at(random() % 2),
                               .holder_boot_id = random(),
                               .extents = {{random(), random()}},
                               .value = std::string(random() % 6000, static_cast<char>(random()))};
    update.markers[id] = random();
    update.removed_volumes.assign(random() % 2, static_cast<VolumeId>(random() % 8));
    for (uint64_t count = random() % 4; count > 0; --count) {
      update.record_changes[qualify_key(static_cast<RecordTable>(random() % 2 * 128),
                                        std::to_string(random() % 4))] =
          random() % 3 == 0 ? std::nullopt : std::optional(std::string(random() % 300, 'r'));
    }
    extend_overlay(update);
  }
  for (const auto& [id, reservation] : state.table.reservations) {
    if (random() % 2 == 0) {
      update.markers[id] = random();
    }
  }
  update.caches[random() % 4] = {random(), random()};
  update.removed_caches.assign(random() % 2, random() % 4);
  return update;
}

inline bool are_states_equal(const enclosure::StoredState& first,
                             const enclosure::StoredState& second) {
  return first.enclosure_id == second.enclosure_id &&
         first.table.generation == second.table.generation &&
         first.table.reservations == second.table.reservations &&
         first.table.records == second.table.records && first.caches == second.caches &&
         first.history == second.history;
}

}  // namespace dyad
