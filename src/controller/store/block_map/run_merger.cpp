#include "controller/store/block_map/run_merger.h"

namespace dyad {
namespace {

// Adjacent leaves that are merged in one callback.
constexpr size_t chunk_leaf_count = 32;

// Returns the positions whose new records go to the node: its own, and the gap that follows them.
MapInterval get_assigned_interval(const Frontier& frontier, size_t index) {
  return {index == 0 ? 0 : frontier[index].reference.interval.first,
          index + 1 == frontier.size() ? max_map_position
                                       : frontier[index + 1].reference.interval.first - 1};
}

// Returns the positions that the ranges cover, as disjoint ascending ranges.
std::vector<MapRange> unite_ranges(std::span<const MapRange> ranges) {
  MapSlice coverage;
  for (const MapRange& range : ranges) {
    coverage.ranges.push_back({range.interval});
  }
  coverage.normalize_ranges();
  return std::move(coverage.ranges);
}

bool overlaps_any(std::span<const MapRange> coverage, MapInterval interval) {
  const auto range = std::ranges::partition_point(
      coverage, [&](const MapRange& other) { return other.interval.last < interval.first; });
  return range != coverage.end() && range->interval.overlaps(interval);
}

MapSlice join_leaves(std::span<const LeafContents> leaves) {
  size_t entry_count = 0;
  for (const LeafContents& leaf : leaves) {
    entry_count += leaf.records.entries.size();
  }
  MapSlice records;
  records.entries.reserve(entry_count);
  for (const LeafContents& leaf : leaves) {
    records.append(leaf.records);
  }
  records.normalize_ranges();
  return records;
}

}  // namespace

Task<> RunMerger::insert_records(const MapSlice& records, Frontier& target) {
  co_await edit_.count_entries(records.entries, 1);
  co_await merge_records(records, target, UINT64_MAX);
}

Task<> RunMerger::insert_base_records(const MapSlice& records, Frontier& target) {
  is_target_base_ = true;
  return merge_records(records, target, UINT64_MAX);
}

Task<std::vector<Frontier>> RunMerger::move_records(MergeRuns merge,
                                                    std::span<const ChildReference> roots) {
  merge_ = merge;
  is_target_base_ = merge.target_index == 0;
  if (merge.is_for_discards) {
    interval_ = co_await find_large_discards(roots.back());
  }
  std::vector<Frontier> frontiers;
  uint64_t total_leaf_count = 0;
  for (const ChildReference& root : roots) {
    frontiers.push_back(TreeEdit::open_tree(root));
    total_leaf_count += root.leaf_count;
  }
  const uint64_t step_leaf_count = context_.settings.step_leaf_count;
  std::vector<SourceLeaves> sources(roots.size());
  std::vector<MapEntry> dead_entries;
  MapSlice records;
  for (size_t index = roots.size() - 1; index > 0; --index) {
    sources[index] = co_await read_source(
        frontiers[index],
        divide_round_up(step_leaf_count * roots[index].leaf_count, total_leaf_count));
    records = overlay_slices(records, join_leaves(sources[index].leaves), dead_entries);
    co_await context_.charge_records(records.get_record_count());
  }
  records = records.clip(interval_);
  co_await merge_records(records, frontiers.front(), 2 * step_leaf_count);
  std::erase_if(dead_entries,
                [this](const MapEntry& entry) { return !interval_.contains(entry.position); });
  co_await edit_.count_entries(dead_entries, -1);
  for (size_t index = 1; index < roots.size(); ++index) {
    co_await trim_source(frontiers[index], sources[index]);
  }
  co_return frontiers;
}

Task<MapInterval> RunMerger::find_large_discards(ChildReference root) {
  TreeEdit search(context_, DriveCause::map);  // It is never applied.
  const std::array<size_t, 1> indexes{0};
  for (ChildReference node = root;;) {
    Frontier children = TreeEdit::open_tree(node);
    const bool has_expanded = co_await search.expand_nodes(children, indexes);
    const auto child = std::ranges::find_if(
        children, [](const TreeNode& other) { return other.reference.has_large_discards != 0; });
    if (!has_expanded || child == children.end()) {
      co_return node.interval;
    }
    node = child->reference;
  }
}

Task<RunMerger::SourceLeaves> RunMerger::read_source(Frontier& source, uint64_t leaf_count) {
  std::vector<size_t> indexes;
  for (bool has_expanded = true; has_expanded;) {
    indexes.clear();
    for (uint64_t index = 0, count = 0; index < source.size() && count < leaf_count; ++index) {
      if (source[index].reference.interval.overlaps(interval_)) {
        count += source[index].reference.leaf_count;
        indexes.push_back(index);
      }
    }
    has_expanded = co_await edit_.expand_nodes(source, indexes);
  }
  if (indexes.empty()) {
    co_return {};
  }
  interval_.last = std::min(interval_.last, get_assigned_interval(source, indexes.back()).last);
  std::vector<LeafContents> leaves = co_await edit_.read_leaves(source, indexes);
  co_return SourceLeaves{indexes.front(), std::move(leaves)};
}

Task<> RunMerger::trim_source(Frontier& source, const SourceLeaves& read_leaves) {
  const std::span<const LeafContents> leaves = read_leaves.leaves;
  const std::span<TreeNode> nodes = std::span(source).subspan(read_leaves.first_index);
  size_t count = 0;
  while (count < leaves.size() && nodes[count].reference.interval.overlaps(interval_)) {
    edit_.retire_leaf(leaves[count]);
    co_await edit_.count_leaf_entries(leaves[count++].records.entries, -1);
  }
  if (count == 0) {
    co_return;
  }
  MapSlice remainder;
  if (interval_.first > 0) {
    remainder = leaves.front().records.clip({.last = interval_.first - 1});
  }
  remainder.append(leaves[count - 1].records.clip({.first = interval_.last + 1}));
  remainder.normalize_ranges();
  co_await edit_.count_leaf_entries(remainder.entries, 1);
  Frontier trimmed;
  std::ranges::move(std::span(source).first(read_leaves.first_index), std::back_inserter(trimmed));
  co_await edit_.append_leaves(remainder, trimmed);
  std::ranges::move(nodes.subspan(count), std::back_inserter(trimmed));
  source = std::move(trimmed);
}

Task<std::vector<size_t>> RunMerger::select_leaves(const MapSlice& records, Frontier& target,
                                                   uint64_t max_leaf_count) {
  const std::vector<MapRange> coverage = unite_ranges(records.ranges);
  std::vector<size_t> indexes;
  for (bool has_expanded = true; has_expanded;) {
    indexes.clear();
    uint64_t leaf_count = 0;  // An upper estimate of the leaves that change.
    for (size_t index = 0; index < target.size() && leaf_count < max_leaf_count; ++index) {
      const MapInterval interval =
          get_assigned_interval(target, index).intersect({.last = interval_.last});
      if (!interval.is_well_formed()) {
        break;
      }
      const uint64_t change_count =
          overlaps_any(coverage, interval) ? UINT64_MAX : records.find_entries(interval).size();
      if (change_count > 0) {
        indexes.push_back(index);
        const ChildReference& node = target[index].reference;
        leaf_count +=
            node.height == 0 ? node.leaf_count : std::min<uint64_t>(change_count, node.leaf_count);
        interval_.last = leaf_count < max_leaf_count ? interval_.last : interval.last;
      }
    }
    has_expanded = co_await edit_.expand_nodes(target, indexes);
  }
  co_return indexes;
}

Task<> RunMerger::merge_records(const MapSlice& records, Frontier& target,
                                uint64_t max_leaf_count) {
  if (target.empty()) {
    const MapSlice newer = records.clip({.last = interval_.last});
    co_await append_merged_leaves(newer, {}, {}, target);
    co_return;
  }
  const std::vector<size_t> indexes = co_await select_leaves(records, target, max_leaf_count);
  const std::vector<LeafContents> leaves = co_await edit_.read_leaves(target, indexes);
  Frontier output;
  for (size_t index = 0, leaf_index = 0; index < target.size();) {
    size_t count = 0;
    while (count < chunk_leaf_count && leaf_index + count < indexes.size() &&
           indexes[leaf_index + count] == index + count) {
      ++count;
    }
    if (count == 0) {
      output.push_back(std::move(target[index++]));
      continue;
    }
    const MapSlice newer = records.clip(
        {get_assigned_interval(target, index).first,
         std::min(interval_.last, get_assigned_interval(target, index + count - 1).last)});
    co_await append_merged_leaves(newer, std::span(leaves).subspan(leaf_index, count),
                                  std::span(target).subspan(index, count), output);
    index += count;
    leaf_index += count;
  }
  target = std::move(output);
}

Task<> RunMerger::append_merged_leaves(const MapSlice& newer, std::span<const LeafContents> leaves,
                                       std::span<TreeNode> nodes, Frontier& output) {
  std::vector<MapEntry> dead_entries;
  const MapSlice older = join_leaves(leaves);
  MapSlice records = overlay_slices(newer, older, dead_entries);
  co_await context_.charge_records(records.get_record_count());
  co_await edit_.count_entries(dead_entries, -1);
  if (is_target_base_) {
    reduce_tombstones(records, context_.catalog);
  }
  if (is_target_base_ && merge_) {
    co_await drop_unreadable_entries(records);
  }
  // A sweep or a discard leaves most of the leaves that it covers as they are.
  if (older.ranges.empty() && records == older) {
    std::ranges::move(nodes, std::back_inserter(output));
    co_return;
  }
  co_await edit_.count_leaf_entries(older.entries, -1);
  co_await edit_.count_leaf_entries(records.entries, 1);
  for (const LeafContents& leaf : leaves) {
    edit_.retire_leaf(leaf);
  }
  co_await edit_.append_leaves(records, output);
}

// An entry stays if the collector has moved its block since. Without it, the tombstones that hide
// it would be dropped, and the moved entry in a newer level would show through.
Task<> RunMerger::drop_unreadable_entries(MapSlice& records) {
  std::vector<MapEntry> candidates = find_unreadable_entries(records, context_.catalog);
  // A leaf can reach beyond the step, where the sources may still have such a move.
  std::erase_if(candidates,
                [this](const MapEntry& entry) { return !interval_.contains(entry.position); });
  if (candidates.empty()) {
    co_return;
  }
  std::vector<BlockMove> checks;
  checks.reserve(candidates.size());
  for (const MapEntry& entry : candidates) {
    checks.push_back({{make_map_key(entry.position, entry.version_id)}});
  }
  co_await lookups_.check_absence(checks, merge_->end_index);
  std::vector<MapEntry> dead_entries;
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (checks[index].is_live) {
      dead_entries.push_back(candidates[index]);
    }
  }
  std::vector<MapEntry> kept_entries;
  std::ranges::set_difference(records.entries, dead_entries, std::back_inserter(kept_entries), {},
                              &MapEntry::get_order, &MapEntry::get_order);
  records.entries = std::move(kept_entries);
  reduce_tombstones(records, context_.catalog);
  co_await edit_.count_entries(dead_entries, -1);
}

}  // namespace dyad
