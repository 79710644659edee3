// Moves records from newer levels into one run, within a TreeEdit.
#pragma once

#include "controller/store/block_map/map_lookups.h"
#include "controller/store/block_map/tree_edit.h"

namespace dyad {

class RunMerger {
 public:
  RunMerger(MapContext& context, MapLookups& lookups, TreeEdit& edit)
      : context_(context), lookups_(lookups), edit_(edit) {}

  // Adds all of `records` to a run that is not the base.
  Task<> insert_records(const MapSlice& records, Frontier& target);
  // One step of a merge. `runs` are its target and then its sources, oldest first. Moves the
  // sources' lowest positions, and returns the runs' frontiers.
  Task<std::vector<Frontier>> move_records(std::vector<MapRun> runs, bool is_target_base);

 private:
  // Reads about `leaf_count` of the first leaves. Lowers `last_position_` if more follow.
  Task<std::vector<LeafContents>> read_source(Frontier& source, uint64_t leaf_count);
  // Removes the records up to `last_position_`.
  Task<> trim_source(Frontier& source, std::span<const LeafContents> leaves);
  // Returns the indexes of the leaves that `records` changes. Lowers `last_position_` so that they
  // are at most `max_leaf_count`.
  Task<std::vector<size_t>> select_leaves(const MapSlice& records, Frontier& target,
                                          uint64_t max_leaf_count);
  Task<> merge_records(const MapSlice& records, Frontier& target, uint64_t max_leaf_count);
  Task<> append_merged_leaves(const MapSlice& newer, std::span<const LeafContents> leaves,
                              Frontier& output);
  Task<> drop_unreadable_entries(MapSlice& records);

  MapContext& context_;
  MapLookups& lookups_;
  TreeEdit& edit_;
  MapPosition last_position_ = max_map_position;  // Of the records that move.
  bool is_target_base_ = false;
  uint64_t memtable_number_ = 0;  // The highest of the runs.
};

}  // namespace dyad
