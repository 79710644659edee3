#pragma once

#include "common/config/stored_config.h"
#include "enclosure/server/stored_state.h"

namespace dyad::drive_repair {

// Returns the array's configuration, which is empty until the array has been created.
inline StatusOr<wire::ArrayConfig> parse_system_volume(const ReservationTable& table) {
  const auto system_volume = table.reservations.find(system_volume_id);
  return decode_stored_config(
      system_volume != table.reservations.end() ? system_volume->second.value : "");
}

}  // namespace dyad::drive_repair
