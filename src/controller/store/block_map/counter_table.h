// The counters of version_counters.h. The root has their recent changes, and a tree of map pages
// has the rest, so a root stays small however many versions there are.
//
// Invariants:
// - The counters change only in the callback that publishes the runs which they describe.
// - The tree's values change only once all are loaded.
#pragma once

#include "controller/store/block_map/map_lookups.h"
#include "controller/store/block_map/map_scan.h"
#include "controller/store/block_map/task_mutex.h"
#include "controller/store/block_map/tree_edit.h"

namespace dyad {

constexpr size_t counter_record_weight = 8;  // A counter costs as much as this many merged records.

class CounterTable {
 public:
  // Excludes other updates for as long as it exists. It can be abandoned before `apply`.
  class Update {
   public:
    Update(CounterTable& table, CounterChanges changes);

    // Rewrites the tree if the root has no room for the changes.
    Task<> prepare();
    // Call it in the callback of the publication.
    void apply();

   private:
    CounterTable& table_;
    CounterChanges changes_;
    TaskMutex::Turn turn_;
    std::optional<TreeEdit> edit_;
    StoredCounters stored_;
  };

  CounterTable(MapContext& context, MapLookups& lookups) : context_(context), lookups_(lookups) {}

  // It reads no page.
  void open(StoredCounters stored);
  Task<> load_values();
  // They are complete once load_values has ended.
  const CounterValues& get_values() const { return values_; }
  const StoredCounters& get_stored() const { return stored_; }
  // Returns a step of the tree, from `first` on.
  Task<MapScanStep> scan(MapPosition first) {
    return scan_runs(context_, {MapRun{{.root = stored_.root}}}, {first});
  }
  // For a relocation, which changes no value. No update may exist.
  void set_root(const ChildReference& root) { stored_.root = root; }

 private:
  size_t get_max_change_count() const;

  MapContext& context_;
  MapLookups& lookups_;
  StoredCounters stored_;
  CounterValues values_;
  MapPosition first_unloaded_position_ = 0;
  TaskMutex load_mutex_{context_.context.condition};
  TaskMutex update_mutex_{context_.context.condition};
};

}  // namespace dyad
