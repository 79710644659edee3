#pragma once

#include "sim/array/administrator.h"

namespace dyad::sim {

// Restarts the enclosure of a settled array on the wrong files, under load, and later puts its own
// back. The files are blank, another array's, or wholly or partly an old copy. It leaves the
// enclosure stopped.
Status run_enclosure_on_wrong_media(SimulatedArray& array, Workload& workload);

}  // namespace dyad::sim
