// Everything that changes the published runs: flushes, merges and relocations.
//
// A flush and a step of a merge run concurrently, on different runs. A step of a relocation
// excludes both. Each ends with one publication.
#pragma once

#include "controller/store/block_map/counter_table.h"
#include "controller/store/block_map/map_lookups.h"
#include "controller/store/block_map/merge_policy.h"
#include "controller/store/block_map/task_mutex.h"
#include "controller/store/block_map/tree_edit.h"
#include "controller/store/runtime/paced_job.h"

namespace dyad {

class MapWriter {
 public:
  MapWriter(MapContext& context, MapLevels& levels, MapLookups& lookups, CounterTable& counters)
      : context_(context), levels_(levels), lookups_(lookups), counters_(counters) {}

  void start_merges();

  // See BlockMap.
  Task<> flush();
  Task<> finish_merges(MergePace pace);
  Task<> change_counters(CounterChanges changes);
  Task<> relocate_pages(std::span<const SummaryEntry> summary);
  Task<bool> may_have_pages(std::span<const SummaryEntry> summary);

 private:
  Task<> write_frozen_memtable();
  Task<> compact_counters();
  Task<> run_merges();
  Task<> run_merge_step();
  Task<> run_relocation_step(std::span<const SummaryEntry> pages);
  void schedule_merges();
  // Returns the runs' roots, and then that of the counters.
  std::vector<ChildReference> list_roots() const;
  void publish_edit(TreeEdit& edit);
  void publish_state();
  void check_invariants() const;

  MapContext& context_;
  MapLevels& levels_;
  MapLookups& lookups_;
  CounterTable& counters_;
  Condition& condition_ = context_.context.condition;
  // Take merge_mutex_ first: a flush that has too many runs waits for a merge.
  TaskMutex merge_mutex_{condition_};
  TaskMutex flush_mutex_{condition_};
  TaskMutex compaction_mutex_{condition_};
  PacedJob merge_job_{context_.context};
  TaskGroup tasks_{condition_};
};

}  // namespace dyad
