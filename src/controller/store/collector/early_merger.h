// Merges the map into its base before its sizes ask for that, since only merges find dead blocks:
// after discards and deletions, in a partition that seems full, and in an idle one.
#pragma once

#include "controller/store/collector/space_plan.h"
#include "controller/store/destage/partition_destager.h"

namespace dyad {

class EarlyMerger {
 public:
  EarlyMerger(const BlockServices& services, RootCommitter& root)
      : context_(services.context), map_(services.map), root_(root) {}

  void open();
  // Call it with each plan.
  void note_plan(const SpacePlan& plan, const DestageStatistics& statistics);
  // Returns whether dead pages are about to be found.
  bool is_merging() const;

 private:
  bool may_have_many_dead_pages() const;
  Task<> run_urgent_merges();
  Task<> run_background_merges();

  StoreContext& context_;
  BlockMap& map_;
  RootCommitter& root_;
  SpacePlan plan_;
  DestageStatistics statistics_;
  DestageStatistics merged_statistics_;  // As of the last urgent merge.
  TimePoint change_time_;                // Of statistics_.
  bool is_urgent_merge_running_ = false;
  TaskGroup tasks_{context_.condition};
};

}  // namespace dyad
