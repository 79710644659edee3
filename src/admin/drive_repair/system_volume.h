#pragma once

#include "common/base/status.h"
#include "common/protocol/array_config.pb.h"
#include "enclosure/server/stored_state.h"

namespace dyad::drive_repair {

// Returns the array's configuration, which is empty until the array has been created.
inline StatusOr<wire::ArrayConfig> parse_system_volume(const ReservationTable& table) {
  const auto system_volume = table.reservations.find(system_volume_id);
  wire::ArrayConfig config;
  if (system_volume != table.reservations.end() &&
      !config.ParseFromString(system_volume->second.value)) {
    return make_input_error("the system volume is corrupt");
  }
  return config;
}

}  // namespace dyad::drive_repair
