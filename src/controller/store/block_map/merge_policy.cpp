#include "controller/store/block_map/merge_policy.h"

namespace dyad {
namespace {

// A discard frees its blocks only when it reaches their entries, so it counts toward a merge. It
// counts less than as many writes do, because the range may be unmapped already.
uint64_t get_merge_weight(const MapRun& run, const BlockMapSettings& settings) {
  return run.root.leaf_count +
         run.root.discarded_block_count / (typical_leaf_entry_count * settings.size_ratio);
}

bool is_idle(std::span<const MapRun> runs, size_t index) {
  return runs[index].is_merge_source == 0 && !runs[index].is_being_flushed &&
         (index + 1 == runs.size() || runs[index + 1].is_merge_source == 0);
}

// `runs` are idle. Returns the index of the oldest that the newer ones should be merged into.
std::optional<size_t> find_due_target(std::span<const MapRun> runs, bool includes_base,
                                      const BlockMapSettings& settings) {
  std::optional<size_t> target_index;
  uint64_t weight = 0;
  for (size_t index = runs.size(); index-- > 1;) {
    weight += get_merge_weight(runs[index], settings);
    // A small run below another is left by a flush that could not rewrite it.
    const uint64_t target_leaf_count = runs[index - 1].root.leaf_count;
    if (weight >= settings.small_run_leaf_count
            ? weight * settings.size_ratio >= target_leaf_count
            : target_leaf_count < settings.small_run_leaf_count && (index > 1 || !includes_base)) {
      target_index = index - 1;
    }
  }
  return target_index;
}

void mark_sources(std::span<MapRun> runs) {
  for (MapRun& run : runs) {
    run.is_merge_source = 1;
  }
}

}  // namespace

void begin_due_merges(std::span<MapRun> runs, const BlockMapSettings& settings) {
  // A merge into the base takes over any merge among its sources.
  for (size_t index = runs.size(); index-- > 1;) {
    if (runs[index].must_reach_base && !runs[index].is_being_flushed) {
      mark_sources(runs.subspan(1, index));
      break;
    }
  }
  for (size_t begin = 0, end = 0; begin < runs.size(); begin = ++end) {
    while (end < runs.size() && is_idle(runs, end)) {
      ++end;
    }
    const std::span<MapRun> idle_runs = runs.subspan(begin, end - begin);
    if (idle_runs.size() < 2) {
      continue;
    }
    if (const std::optional<size_t> target_index =
            find_due_target(idle_runs, begin == 0, settings)) {
      mark_sources(idle_runs.subspan(*target_index + 1));
    } else if (runs.size() >= max_run_count) {
      mark_sources(idle_runs.last(1));
    }
  }
}

absl::InlinedVector<MergeRuns, max_run_count> list_merges(std::span<const MapRun> runs) {
  absl::InlinedVector<MergeRuns, max_run_count> merges;
  for (size_t index = 1; index < runs.size(); ++index) {
    if (runs[index].is_merge_source != 0) {
      if (runs[index - 1].is_merge_source == 0) {
        merges.push_back({.target_index = index - 1});
      }
      merges.back().end_index = index + 1;
    }
  }
  for (size_t index = runs.size(); index-- > 1;) {
    if (runs[index].root.has_large_discards != 0 && !runs[index].is_being_flushed) {
      merges.push_back({.end_index = index + 1, .is_for_discards = true});
      break;
    }
  }
  return merges;
}

bool should_rewrite_newest_run(std::span<const MapRun> runs, const BlockMapSettings& settings) {
  return runs.size() > 1 && runs.back().is_merge_source == 0 && !runs.back().is_in_step &&
         runs.back().root.leaf_count < settings.small_run_leaf_count;
}

uint64_t estimate_merge_debt_bytes(std::span<const MapRun> runs) {
  uint64_t leaf_count = 0;
  for (const MergeRuns& merge : list_merges(runs)) {
    for (size_t index = merge.target_index; index < merge.end_index; ++index) {
      leaf_count += runs[index].root.leaf_count;
    }
  }
  return leaf_count * page_bytes;
}

}  // namespace dyad
