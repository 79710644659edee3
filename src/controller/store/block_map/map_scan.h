// Visits the published runs in steps, for the rare questions that no key or summary leads to.
#pragma once

#include "controller/store/block_map/map_levels.h"
#include "controller/store/block_map/tree_edit.h"

namespace dyad {

// One published state of `interval`. It also has records that newer ones hide, in no order.
struct MapScanStep {
  MapInterval interval;
  std::vector<MapEntry> entries;
  std::vector<MapInterval> lost_intervals;
  std::vector<SummaryEntry> pages;  // The map's own, as their segments' summaries list them.
};

// The step's interval is a prefix of `interval` with about step_leaf_count leaves.
Task<MapScanStep> scan_runs(MapContext& context, std::vector<MapRun> runs, MapInterval interval);

}  // namespace dyad
