// One copy-on-write change of some of the map's trees.
//
// A tree under change is a **frontier**: disjoint subtrees of any heights, in order. Expanding a
// node replaces it with its children. The edit expands the paths to the leaves that it changes,
// replaces those, and builds new parents bottom up. Untouched subtrees are neither read nor
// written.
//
// Nothing changes outside the edit before `apply`, so it can be abandoned at any point. It needs no
// SegmentPin: its trees are published, and no one else changes them while it exists.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "controller/store/block_map/map_context.h"
#include "controller/store/map_format/page_builder.h"
#include "controller/store/map_format/version_counters.h"

namespace dyad {

using Frontier = std::vector<TreeNode>;

struct LeafContents {
  MapSlice records;  // A page that cannot be read gives a lost range.
  std::vector<BlockPointer> pages;
};

// The key of a map page in its segment's summary: its first position, and this as the version.
constexpr VersionId continuation_page_tag = max_tree_height + 1;  // Other pages have their heights.

class TreeEdit {
 public:
  TreeEdit(MapContext& context, DriveCause cause) : context_(context), cause_(cause) {}

  static Frontier open_tree(const ChildReference& root);

  // Expands the index pages among the nodes at `indexes`, which ascend. Returns false if there are
  // none. A lost one becomes a leaf with a lost range.
  Task<bool> expand_nodes(Frontier& frontier, std::span<const size_t> indexes);
  Task<std::vector<LeafContents>> read_leaves(const Frontier& frontier,
                                              std::span<const size_t> indexes);
  Task<> append_leaves(const MapSlice& records, Frontier& frontier);

  void retire_leaf(const LeafContents& leaf);
  // Changes the live page counts of the entries' blocks.
  Task<> count_entries(std::span<const MapEntry> entries, int32_t page_count);
  // Call it with 1 for the entries of the leaves that a run gains, and -1 for those that it loses.
  Task<> count_leaf_entries(std::span<const MapEntry> entries, int64_t sign);
  CounterChanges take_counter_changes() { return std::exchange(counter_changes_, {}); }

  // Writes the new pages of all frontiers together, and returns their roots. Call it last.
  Task<std::vector<ChildReference>> write_trees(std::span<Frontier> frontiers);
  // Updates the live page counts and the cache. Call it in the callback of the publication.
  void apply();

 private:
  Task<std::vector<MapPageHandle>> read_pages(std::span<const BlockPointer> pointers);
  Task<> decode_leaf(ChildReference reference, MapPageHandle first_page, LeafContents& leaf);
  void retire_page(const BlockPointer& pointer);
  void count_page(BlockAddress address, int32_t page_count);
  // Writes the last unwritten page of each node. Returns false if there is none.
  Task<bool> write_round(std::span<Frontier> frontiers);
  void build_lowest_parents(Frontier& frontier) const;

  MapContext& context_;
  const DriveCause cause_;
  // By the bits of an address that has only the segment and its generation.
  absl::flat_hash_map<uint64_t, int32_t> page_count_changes_;
  std::vector<std::pair<uint64_t, int32_t>> sorted_changes_;
  CounterChanges counter_changes_;
  std::vector<BlockPointer> retired_pages_;
  std::vector<MapPageHandle> written_pages_;
  std::vector<SegmentHold> holds_;
};

}  // namespace dyad
