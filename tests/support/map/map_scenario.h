// A seeded comparison of a block map with MapModel. Writes, discards, snapshots, deletions,
// lookups, flushes, merges and the collector run concurrently, and any of them may be cancelled.
#pragma once

#include <cstdint>
#include <string>

namespace dyad {

struct MapScenarioOptions {
  uint64_t seed = 0;
  uint32_t operation_count = 300;
  // The holder crashes after this many writes of pages and roots. 0 stands for random crashes.
  uint64_t crash_write_count = 0;
  bool loses_pages = false;
};

struct MapScenarioResult {
  std::string failure;  // The first difference from the model.
  // These show what the scenario covered.
  uint32_t crash_count = 0;
  uint32_t max_run_count = 0;
  uint32_t max_height = 0;
  uint32_t continuation_count = 0;
  uint32_t inserted_move_count = 0;
  uint32_t refused_move_count = 0;
  uint32_t lost_block_count = 0;
};

MapScenarioResult run_map_scenario(const MapScenarioOptions& options);

}  // namespace dyad
