// Moves records from newer levels into one run, within a TreeEdit.
#pragma once

#include "controller/store/block_map/map_lookups.h"
#include "controller/store/block_map/merge_policy.h"
#include "controller/store/block_map/tree_edit.h"

namespace dyad {

class RunMerger {
 public:
  RunMerger(MapContext& context, MapLookups& lookups, TreeEdit& edit)
      : context_(context), lookups_(lookups), edit_(edit) {}

  // Adds all of `records` to a run that is not the base.
  Task<> insert_records(const MapSlice& records, Frontier& target);
  // The same for a tree without older ones, which therefore keeps no tombstone.
  Task<> insert_base_records(const MapSlice& records, Frontier& target);
  // One step of a merge, which moves the lowest of the positions that remain. `roots` are those of
  // its runs. Returns their frontiers.
  Task<std::vector<Frontier>> move_records(MergeRuns merge, std::span<const ChildReference> roots);

 private:
  struct SourceLeaves {
    size_t first_index = 0;  // In the frontier.
    std::vector<LeafContents> leaves;
  };

  // Returns the interval of the tree's first leaf that has large discards.
  Task<MapInterval> find_large_discards(ChildReference root);
  // Reads about `leaf_count` of the first leaves in `interval_`, and shortens it if more follow.
  Task<SourceLeaves> read_source(Frontier& source, uint64_t leaf_count);
  // Removes the records in `interval_`.
  Task<> trim_source(Frontier& source, const SourceLeaves& read_leaves);
  // Returns the indexes of the leaves that `records` changes. Shortens `interval_` so that they
  // are at most `max_leaf_count`.
  Task<std::vector<size_t>> select_leaves(const MapSlice& records, Frontier& target,
                                          uint64_t max_leaf_count);
  Task<> merge_records(const MapSlice& records, Frontier& target, uint64_t max_leaf_count);
  // `leaves` are the contents of `nodes`, which it moves to `output` if they do not change.
  Task<> append_merged_leaves(const MapSlice& newer, std::span<const LeafContents> leaves,
                              std::span<TreeNode> nodes, Frontier& output);
  Task<> drop_unreadable_entries(MapSlice& records);

  MapContext& context_;
  MapLookups& lookups_;
  TreeEdit& edit_;
  MapInterval interval_;            // Of the records that move.
  std::optional<MergeRuns> merge_;  // Unset in a flush.
  bool is_target_base_ = false;
};

}  // namespace dyad
