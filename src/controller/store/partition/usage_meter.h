// Derives the space of each volume and snapshot from the map's counters, in the background.
#pragma once

#include "controller/store/block_map/block_map.h"
#include "controller/store/destage/partition_catalog.h"

namespace dyad {

class UsageMeter {
 public:
  UsageMeter(StoreContext& context, BlockMap& map, const PartitionCatalog& catalog)
      : context_(context), map_(map), catalog_(catalog) {}

  // Call it once the map is open.
  void open() { tasks_.spawn(run_measurements()); }
  // Null until the first measurement. The pointer changes only if a figure has.
  const std::shared_ptr<const std::vector<FamilyUsage>>& get_usage() const { return usage_; }

 private:
  Task<> run_measurements();
  Task<> measure_families();
  std::map<FamilyId, VolumeHeads> list_applied_families() const;
  Task<> clear_dropped_families();

  StoreContext& context_;
  BlockMap& map_;
  const PartitionCatalog& catalog_;
  std::shared_ptr<const std::vector<FamilyUsage>> usage_;
  TaskGroup tasks_{context_.condition};
};

}  // namespace dyad
