// Decides which runs are merged. Every run is kept at least size_ratio times as large as all newer
// ones together, so their number grows with the logarithm of the map's size.
#pragma once

#include <absl/container/inlined_vector.h>

#include "controller/store/block_map/map_levels.h"

namespace dyad {

constexpr uint64_t typical_leaf_entry_count = 200;

// Marks the sources of the merges that are due.
void begin_due_merges(std::span<MapRun> runs, const BlockMapSettings& settings);

struct MergeRuns {
  size_t target_index = 0;
  size_t end_index = 0;  // The sources are the runs between the two.
  // It moves only the positions of the newest source's large discards. So the cost of deleting a
  // volume depends on its size, and not on the map's.
  bool is_for_discards = false;
};
// Returns the merges that can take a step.
absl::InlinedVector<MergeRuns, max_run_count> list_merges(std::span<const MapRun> runs);

// Returns whether a flush rewrites the newest run, instead of adding one.
bool should_rewrite_newest_run(std::span<const MapRun> runs, const BlockMapSettings& settings);

uint64_t estimate_merge_debt_bytes(std::span<const MapRun> runs);

}  // namespace dyad
