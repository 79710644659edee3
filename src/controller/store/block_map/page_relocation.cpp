#include "controller/store/block_map/page_relocation.h"

namespace dyad {
namespace {

std::span<const SummaryEntry> select_pages(std::span<const SummaryEntry> pages,
                                           MapInterval interval) {
  const auto get_page_position = [](const SummaryEntry& page) { return get_position(page.key); };
  return {std::ranges::lower_bound(pages, interval.first, {}, get_page_position),
          std::ranges::upper_bound(pages, interval.last, {}, get_page_position)};
}

// A continuation counts if it may be the leaf's, since only reading the leaf would tell.
bool is_page_of_node(const SummaryEntry& page, const ChildReference& node) {
  return get_position(page.key) == node.interval.first &&
         (page.key.version_id == continuation_page_tag ? node.continuation_count > 0
                                                       : page.address == node.pointer.address);
}

bool may_be_below_node(const SummaryEntry& page, const ChildReference& node) {
  return page.key.version_id % continuation_page_tag < node.height;
}

// Returns the indexes of the nodes for which `predicate` holds with a page in their interval.
std::vector<size_t> select_nodes(const Frontier& frontier, std::span<const SummaryEntry> pages,
                                 auto predicate) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < frontier.size(); ++index) {
    const ChildReference& node = frontier[index].reference;
    if (std::ranges::any_of(select_pages(pages, node.interval),
                            [&](const SummaryEntry& page) { return predicate(page, node); })) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

// Appends those of `pages` that are pages of the frontier's own nodes. A dead continuation must not
// count: its relocation would write as much as it frees, and needs space that may be lacking.
Task<> append_node_pages(TreeEdit& search, const Frontier& frontier,
                         std::span<const SummaryEntry> pages,
                         std::vector<SummaryEntry>& live_pages) {
  for (size_t index = 0; index < frontier.size(); ++index) {
    const TreeNode& node = frontier[index];
    std::vector<LeafContents> leaves;
    for (const SummaryEntry& page : select_pages(pages, node.reference.interval)) {
      // A node that is not written stands for a lost index page, whose paths must be replaced.
      bool is_live = !node.unwritten_pages.empty() || is_page_of_node(page, node.reference);
      if (is_live && node.unwritten_pages.empty() && page.key.version_id == continuation_page_tag) {
        if (leaves.empty()) {
          leaves = co_await search.read_leaves(frontier, {&index, 1});
        }
        is_live = std::ranges::count(leaves[0].pages, page.address, &BlockPointer::address) > 0;
      }
      if (is_live) {
        live_pages.push_back(page);
      }
    }
  }
}

}  // namespace

Task<std::vector<SummaryEntry>> find_live_pages(MapContext& context, ChildReference root,
                                                std::span<const SummaryEntry> pages) {
  TreeEdit search(context, DriveCause::collection);  // It is never applied.
  Frontier frontier = TreeEdit::open_tree(root);
  std::vector<SummaryEntry> live_pages;
  while (!frontier.empty()) {
    co_await append_node_pages(search, frontier, pages, live_pages);
    Frontier parents;
    for (const size_t index : select_nodes(frontier, pages, may_be_below_node)) {
      parents.push_back(std::move(frontier[index]));
    }
    frontier = std::move(parents);
    const std::vector<size_t> indexes = select_nodes(frontier, pages, may_be_below_node);
    co_await search.expand_nodes(frontier, indexes);
  }
  std::ranges::sort(live_pages, {}, &SummaryEntry::key);
  co_return live_pages;
}

Task<> rewrite_pages(TreeEdit& edit, Frontier& frontier, std::span<const SummaryEntry> live_pages) {
  std::vector<size_t> indexes;
  for (bool has_expanded = true; has_expanded;) {
    indexes = select_nodes(frontier, live_pages, [](const auto& page, const auto& node) {
      return is_page_of_node(page, node) || may_be_below_node(page, node);
    });
    has_expanded = co_await edit.expand_nodes(frontier, indexes);
  }
  std::vector<LeafContents> leaves = co_await edit.read_leaves(frontier, indexes);
  Frontier output;
  for (size_t index = 0, leaf_index = 0; index < frontier.size(); ++index) {
    if (leaf_index < indexes.size() && indexes[leaf_index] == index) {
      LeafContents& leaf = leaves[leaf_index++];
      edit.retire_leaf(leaf);
      leaf.records.normalize_ranges();
      co_await edit.append_leaves(leaf.records, output);
    } else {
      output.push_back(std::move(frontier[index]));
    }
  }
  frontier = std::move(output);
}

}  // namespace dyad
