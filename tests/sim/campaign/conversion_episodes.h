// Seeds that convert an array of format level 2 or 3 to the store, and back.
#pragma once

#include <functional>

#include "sim/array/administrator.h"

namespace dyad::sim {

// Turns the options of an array with a store into those of one that can activate that store.
void draw_conversion_options(Random& random, ArrayOptions& options);

// Runs `run_episode` with its argument, a command that starts an activation or a rollback. Each
// direction is completed, or reversed in the middle.
using EpisodeRunner = std::function<Status(const std::function<void()>&)>;
Status run_conversion_episodes(SimulatedArray& array, Administrator& administrator,
                               const EpisodeRunner& run_episode);

}  // namespace dyad::sim
