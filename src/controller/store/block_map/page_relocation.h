// Rewrites the map's own pages, so that the collector can release their segment.
#pragma once

#include "controller/store/block_map/tree_edit.h"

namespace dyad {

// Returns those of `pages` that the tree has. `pages` is a part of a summary, sorted by key.
Task<std::vector<SummaryEntry>> find_live_pages(MapContext& context, ChildReference root,
                                                std::span<const SummaryEntry> pages);
// Replaces `live_pages`, which find_live_pages returned for the frontier's tree.
Task<> rewrite_pages(TreeEdit& edit, Frontier& frontier, std::span<const SummaryEntry> live_pages);

}  // namespace dyad
