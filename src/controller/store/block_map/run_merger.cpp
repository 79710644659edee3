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

Task<std::vector<Frontier>> RunMerger::move_records(std::vector<MapRun> runs, bool is_target_base) {
  is_target_base_ = is_target_base;
  std::vector<Frontier> frontiers;
  uint64_t total_leaf_count = 0;
  for (const MapRun& run : runs) {
    frontiers.push_back(TreeEdit::open_tree(run.root));
    total_leaf_count += run.root.leaf_count;
    memtable_number_ = std::max(memtable_number_, run.memtable_number);
  }
  const uint64_t step_leaf_count = context_.settings.step_leaf_count;
  std::vector<std::vector<LeafContents>> source_leaves(runs.size());
  std::vector<MapEntry> dead_entries;
  MapSlice records;
  for (size_t index = runs.size() - 1; index > 0; --index) {
    source_leaves[index] = co_await read_source(
        frontiers[index],
        divide_round_up(step_leaf_count * runs[index].root.leaf_count, total_leaf_count));
    records = overlay_slices(records, join_leaves(source_leaves[index]), dead_entries);
    co_await context_.charge_records(records.get_record_count());
  }
  co_await merge_records(records, frontiers.front(), 2 * step_leaf_count);
  std::erase_if(dead_entries,
                [this](const MapEntry& entry) { return entry.position > last_position_; });
  co_await edit_.count_entries(dead_entries, -1);
  for (size_t index = 1; index < runs.size(); ++index) {
    co_await trim_source(frontiers[index], source_leaves[index]);
  }
  co_return frontiers;
}

Task<std::vector<LeafContents>> RunMerger::read_source(Frontier& source, uint64_t leaf_count) {
  std::vector<size_t> indexes;
  for (bool has_expanded = true; has_expanded;) {
    indexes.clear();
    for (uint64_t count = 0; count < leaf_count && indexes.size() < source.size() &&
                             source[indexes.size()].reference.interval.first <= last_position_;) {
      count += source[indexes.size()].reference.leaf_count;
      indexes.push_back(indexes.size());
    }
    has_expanded = co_await edit_.expand_nodes(source, indexes);
  }
  if (!indexes.empty()) {
    last_position_ = std::min(last_position_, get_assigned_interval(source, indexes.back()).last);
  }
  co_return co_await edit_.read_leaves(source, indexes);
}

Task<> RunMerger::trim_source(Frontier& source, std::span<const LeafContents> leaves) {
  size_t count = 0;
  while (count < leaves.size() && source[count].reference.interval.first <= last_position_) {
    edit_.retire_leaf(leaves[count++]);
  }
  if (count > 0) {
    const MapSlice remainder =
        join_leaves(leaves.subspan(count - 1, 1)).clip({.first = last_position_ + 1});
    Frontier trimmed;
    co_await edit_.append_leaves(remainder, trimmed);
    std::ranges::move(std::span(source).subspan(count), std::back_inserter(trimmed));
    source = std::move(trimmed);
  }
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
          get_assigned_interval(target, index).intersect({.last = last_position_});
      if (!interval.is_well_formed()) {
        break;
      }
      const uint64_t change_count =
          overlaps_any(coverage, interval) ? UINT64_MAX : records.find_entries(interval).size();
      if (change_count > 0) {
        indexes.push_back(index);
        leaf_count += std::min<uint64_t>(change_count, target[index].reference.leaf_count);
        last_position_ = leaf_count < max_leaf_count ? last_position_ : interval.last;
      }
    }
    has_expanded = co_await edit_.expand_nodes(target, indexes);
  }
  co_return indexes;
}

Task<> RunMerger::merge_records(const MapSlice& records, Frontier& target,
                                uint64_t max_leaf_count) {
  if (target.empty()) {
    const MapSlice newer = records.clip({.last = last_position_});
    co_await append_merged_leaves(newer, {}, target);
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
         std::min(last_position_, get_assigned_interval(target, index + count - 1).last)});
    co_await append_merged_leaves(newer, std::span(leaves).subspan(leaf_index, count), output);
    index += count;
    leaf_index += count;
  }
  target = std::move(output);
}

Task<> RunMerger::append_merged_leaves(const MapSlice& newer, std::span<const LeafContents> leaves,
                                       Frontier& output) {
  std::vector<MapEntry> dead_entries;
  MapSlice records = overlay_slices(newer, join_leaves(leaves), dead_entries);
  co_await context_.charge_records(records.get_record_count());
  co_await edit_.count_entries(dead_entries, -1);
  if (is_target_base_) {
    reduce_tombstones(records, context_.catalog);
    co_await drop_unreadable_entries(records);
  }
  for (const LeafContents& leaf : leaves) {
    edit_.retire_leaf(leaf);
  }
  co_await edit_.append_leaves(records, output);
}

// An entry stays if the collector has moved its block since. Without it, the tombstones that hide
// it would be dropped, and the moved entry in a newer level would show through.
Task<> RunMerger::drop_unreadable_entries(MapSlice& records) {
  const std::vector<MapEntry> candidates = find_unreadable_entries(records, context_.catalog);
  if (candidates.empty()) {
    co_return;
  }
  std::vector<BlockMove> checks;
  checks.reserve(candidates.size());
  for (const MapEntry& entry : candidates) {
    checks.push_back({.source = {make_map_key(entry.position, entry.version_id)},
                      .is_live = true,
                      .memtable_number = memtable_number_ + 1});
  }
  co_await lookups_.check_unchanged(checks);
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
