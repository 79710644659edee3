#include "controller/store/block_map/map_scan.h"

#include <numeric>

namespace dyad {
namespace {

// Keeps the first nodes of `interval` that have `leaf_count` leaves, and ends it before the others.
void trim_frontier(Frontier& frontier, uint64_t leaf_count, MapInterval& interval) {
  std::erase_if(frontier,
                [&](const TreeNode& node) { return !node.reference.interval.overlaps(interval); });
  for (uint64_t index = 0, count = 0; index < frontier.size(); ++index) {
    if (count >= leaf_count) {
      interval.last = frontier[index].reference.interval.first - 1;
      frontier.resize(index);
    } else {
      count += frontier[index].reference.leaf_count;
    }
  }
}

void add_scanned_page(const ChildReference& node, const BlockPointer& pointer, VersionId tag,
                      MapScanStep& step) {
  step.pages.push_back({make_map_key(node.interval.first, tag), pointer.address, pointer.checksum});
}

Task<> scan_tree(MapContext& context, ChildReference root, uint64_t leaf_count, MapScanStep& step) {
  TreeEdit search(context, DriveCause::collection);  // It is never applied.
  Frontier frontier = TreeEdit::open_tree(root);
  std::vector<size_t> indexes;
  for (bool has_expanded = true; has_expanded;) {
    trim_frontier(frontier, leaf_count, step.interval);
    for (const TreeNode& node : frontier) {
      add_scanned_page(node.reference, node.reference.pointer, node.reference.height, step);
    }
    indexes.resize(frontier.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    has_expanded = co_await search.expand_nodes(frontier, indexes);
  }
  const std::vector<LeafContents> leaves = co_await search.read_leaves(frontier, indexes);
  for (size_t index = 0; index < leaves.size(); ++index) {
    const LeafContents& leaf = leaves[index];
    for (size_t page_index = 1; page_index < leaf.pages.size(); ++page_index) {
      add_scanned_page(frontier[index].reference, leaf.pages[page_index], continuation_page_tag,
                       step);
    }
    std::ranges::copy(leaf.records.entries, std::back_inserter(step.entries));
    for (const MapRange& range : leaf.records.ranges) {
      if (range.kind == RangeKind::lost) {
        step.lost_intervals.push_back(range.interval);
      }
    }
    co_await context.charge_records(leaf.records.get_record_count());
  }
}

}  // namespace

Task<MapScanStep> scan_runs(MapContext& context, std::vector<MapRun> runs, MapInterval interval) {
  const SegmentPin pin(context.pool);
  uint64_t total_leaf_count = 1;
  for (const MapRun& run : runs) {
    total_leaf_count += run.root.leaf_count;
  }
  MapScanStep step{.interval = interval};
  for (const MapRun& run : runs) {
    const uint64_t share = uint64_t{context.settings.step_leaf_count} * run.root.leaf_count;
    co_await scan_tree(context, run.root, share / total_leaf_count + 1, step);
  }
  std::erase_if(step.entries,
                [&](const MapEntry& entry) { return !step.interval.contains(entry.position); });
  std::erase_if(step.lost_intervals,
                [&](MapInterval lost) { return !lost.overlaps(step.interval); });
  for (MapInterval& lost : step.lost_intervals) {
    lost = lost.intersect(step.interval);
  }
  co_return step;
}

}  // namespace dyad
