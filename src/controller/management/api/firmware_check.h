#pragma once

#include "controller/control_plane/control_plane.h"

namespace dyad::api {

// Firmware 1.0 preserves, but ignores, changes of tokens and certificates, a shutdown and a consent
// to data loss. So those need no format level, but must be refused while it runs.
inline Status check_firmware_support(const ArrayView& view) {
  for (const Slot slot : all_slots) {
    const ControllerView& controller = view.controllers[to_index(slot)];
    if (controller.online && controller.report.firmware().max_format_level() == 1) {
      return make_error(
          StatusCode::kFailedPrecondition,
          "controller {} runs firmware {}, which lacks this command: upgrade it first",
          to_string(slot), controller.report.firmware().version());
    }
  }
  return {};
}

}  // namespace dyad::api
