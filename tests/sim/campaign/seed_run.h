#pragma once

#include <bitset>

#include "sim/array/write_backlog.h"
#include "sim/campaign/rare_states.h"
#include "sim/runtime/simulation.h"

namespace dyad::sim {

struct SeedKind {
  // Large requests and floods fill a cache that is large enough to be paced.
  bool has_mixed_traffic = false;
  // The array has format level 4. Otherwise the seed draws a lower level.
  bool has_store = false;
  // With `has_store`: the array begins below level 4, and is converted to it and back.
  bool has_conversion = false;
};

struct SeedResult {
  Status verdict;
  uint32_t digest = 0;
  Duration simulated_time{};
  Duration max_queueing_excess{};
  bool has_degraded_queueing = false;
  DrainTimes drain_times;
  bool has_approached_pause_limit = false;
  uint64_t fault_count = 0;
  std::bitset<rare_states.size()> reached_states;
};

// Runs a random array under a random workload through several episodes. An episode injects a chain
// of faults, reads everything if the array must still serve, heals, and waits until it has settled.
SeedResult run_seed(uint64_t seed, const SeedKind& kind, TraceLevel trace_level);

}  // namespace dyad::sim
