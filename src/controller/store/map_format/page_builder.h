// Divides records among the pages of a tree, and encodes them.
#pragma once

#include <string>

#include "controller/store/map_format/map_page.h"

namespace dyad {

// A subtree, while its parent is being built.
struct TreeNode {
  ChildReference reference;
  std::string filter;
  // Its pages that are not written yet. Write the last first: each points to its successor.
  std::vector<MapPage> unwritten_pages;
};

struct LeafPlan {
  MapInterval interval;
  std::span<const MapEntry> entries;
  std::vector<MapRange> ranges;  // Cut to `interval`, and ascending by get_order.
};

// Returns leaves of about equal size. A block's versions stay in one leaf, so a leaf can exceed
// `max_record_count` or a page.
std::vector<LeafPlan> plan_leaves(const MapSlice& slice, size_t max_record_count);
// Puts at most `max_record_count` records into each page. The leaf has large discards if they cover
// `large_discard_block_count` blocks.
TreeNode encode_leaf(const LeafPlan& plan, size_t max_record_count,
                     uint32_t large_discard_block_count = UINT32_MAX);

// Appends the parents of `children`, which are written and have one height, to `parents`.
void encode_parents(std::span<const TreeNode> children, size_t max_child_count,
                    std::vector<TreeNode>& parents);

}  // namespace dyad
