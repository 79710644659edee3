#include "common/format/reservation.h"

namespace dyad {

Status apply_table_update(TableUpdate update, ReservationTable& table) {
  if (!update.is_delta) {
    table = std::move(update.table);
    return {};
  }
  table.generation = update.table.generation;
  table.drive_bytes = update.table.drive_bytes;
  table.records.apply_changes(update.record_changes);
  for (auto& [volume_id, reservation] : update.table.reservations) {
    table.reservations[volume_id] = std::move(reservation);
  }
  auto entry = table.reservations.begin();
  for (const auto& [volume_id, marker] : update.markers) {
    while (entry != table.reservations.end() && entry->first < volume_id) {
      entry = table.reservations.erase(entry);
    }
    if (entry == table.reservations.end() || entry->first != volume_id) {
      return make_input_error("the changes up to generation={} lack the reservation of volume {}",
                              table.generation, volume_id);
    }
    entry++->second.marker = marker;
  }
  table.reservations.erase(entry, table.reservations.end());
  return {};
}

}  // namespace dyad
