#pragma once

#include "sim/array/administrator.h"

namespace dyad::sim {

// Restarts the enclosure of a settled array on the wrong files, under load, and later puts its own
// back. The files are blank, another array's, or wholly or partly an old copy. It leaves the
// enclosure stopped. The controller in `paused_slot` is paused from before the copy until the
// restart, so only its partner can detect an old copy. Enclosure protocol 1 omits the pause.
Status run_enclosure_on_wrong_media(SimulatedArray& array, Workload& workload,
                                    std::optional<Slot> paused_slot = std::nullopt);

}  // namespace dyad::sim
