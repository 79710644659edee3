#include "controller/store/block_map/map_writer.h"

#include <absl/cleanup/cleanup.h>

#include "common/base/check.h"
#include "controller/store/block_map/page_relocation.h"
#include "controller/store/block_map/run_merger.h"

namespace dyad {
namespace {

// A takeover repeats at most this many steps of the merges, even if nobody else commits a root.
constexpr uint64_t root_interval_step_count = 16;
// Of the controller's drive work, while hosts wait.
constexpr double merge_share = 0.1;
// From here on the merges take what they need, so that no flush waits for them.
constexpr size_t max_relaxed_run_count = max_run_count * 2 / 3;

std::vector<SummaryEntry> sort_map_pages(std::span<const SummaryEntry> summary) {
  std::vector<SummaryEntry> pages;
  std::ranges::copy_if(summary, std::back_inserter(pages), [](const SummaryEntry& page) {
    return page.key == make_map_key(get_position(page.key), page.key.version_id);
  });
  std::ranges::sort(pages, {}, &SummaryEntry::key);
  return pages;
}

}  // namespace

void MapWriter::start_merges() {
  merge_job_.set_share(merge_share);
  schedule_merges();
  tasks_.spawn(run_merges());
}

Task<> MapWriter::flush() {
  const uint64_t required_number = levels_.memtable_number - (levels_.memtable.empty() ? 1 : 0);
  const auto is_published = [&] {
    return required_number + (levels_.frozen_memtable.empty() ? 0 : 1) < levels_.memtable_number;
  };
  const auto has_room = [this] {
    return levels_.runs.size() < max_run_count ||
           should_rewrite_newest_run(levels_.runs, context_.settings);
  };
  while (!is_published()) {
    // It waits without the mutex, for which a relocation that keeps the merges waiting may wait.
    co_await condition_.wait_until([&] { return is_published() || has_room(); });
    TaskMutex::Turn turn(flush_mutex_);
    co_await turn.wait();
    if (!is_published() && has_room()) {
      if (levels_.frozen_memtable.empty()) {
        std::swap(levels_.memtable, levels_.frozen_memtable);
        ++levels_.memtable_number;
        condition_.notify();
      }
      co_await write_frozen_memtable();
    }
  }
}

Task<> MapWriter::write_frozen_memtable() {
  const bool rewrites_run = should_rewrite_newest_run(levels_.runs, context_.settings);
  levels_.runs.back().is_being_flushed = rewrites_run;
  const absl::Cleanup release_run = [this] {
    levels_.runs.back().is_being_flushed = false;
    schedule_merges();
  };
  Frontier frontier = rewrites_run ? TreeEdit::open_tree(levels_.runs.back().root) : Frontier();
  TreeEdit edit(context_, DriveCause::map);
  {
    const MapSlice records = co_await levels_.frozen_memtable.make_slice(context_);
    RunMerger merger(context_, lookups_, edit);
    co_await merger.insert_records(records, frontier);
  }
  const std::vector<ChildReference> roots = co_await edit.write_trees({&frontier, 1});
  CounterTable::Update update(counters_, edit.take_counter_changes());
  co_await update.prepare();

  update.apply();
  MapRun& run = rewrites_run ? levels_.runs.back() : levels_.runs.emplace_back();
  run.root = roots.front();
  run.memtable_number = levels_.memtable_number - 1;
  run.is_being_flushed = false;
  levels_.frozen_memtable = {};
  publish_edit(edit);
}

Task<> MapWriter::finish_merges(MergePace pace) {
  co_await flush();
  const auto get_upper_runs = [this] { return std::span(levels_.runs).subspan(1); };
  for (MapRun& run : get_upper_runs()) {
    run.must_reach_base = true;
    run.is_awaited |= pace == MergePace::awaited;
  }
  schedule_merges();
  co_await condition_.wait_until(
      [&] { return std::ranges::none_of(get_upper_runs(), &MapRun::must_reach_base); });
  co_await compact_counters();
}

Task<> MapWriter::compact_counters() {
  co_await counters_.load_values();
  TaskMutex::Turn turn(compaction_mutex_);
  co_await turn.wait();
  const CounterValues& values = counters_.get_values();
  CounterChanges changes;
  for (auto counter = values.begin(); counter != values.end();) {
    const FamilyId family_id = get_family_id(counter->first);
    const size_t version_count =
        measure_family(family_id, {}, values, context_.catalog, changes).versions.size();
    co_await context_.charge_records(counter_record_weight * version_count);
    counter = values.upper_bound(MapInterval::of_family(family_id).last);
  }
  if (!changes.empty()) {
    co_await change_counters(std::move(changes));
  }
}

Task<> MapWriter::change_counters(CounterChanges changes) {
  TaskMutex::Turn turn(flush_mutex_);  // It excludes relocations.
  co_await turn.wait();
  CounterTable::Update update(counters_, std::move(changes));
  co_await update.prepare();
  update.apply();
  publish_state();
}

Task<> MapWriter::run_merges() {
  for (;;) {
    co_await condition_.wait_until([this] { return !list_merges(levels_.runs).empty(); });
    const uint64_t leaf_count = std::min<uint64_t>(
        context_.settings.step_leaf_count, estimate_merge_debt_bytes(levels_.runs) / page_bytes);
    // A step reads each leaf with a command, and writes it in a stripe.
    const PacedStep step =
        co_await merge_job_.begin_step(compute_drive_cost(leaf_count, 2 * leaf_count * page_bytes));
    co_await condition_.wait_until(
        [this] { return context_.allows_merge() || levels_.runs.size() >= max_run_count; });
    co_await run_merge_step();
    if (++context_.counters.merge_step_count % root_interval_step_count == 0) {
      co_await context_.root.commit_root();
    }
  }
}

Task<> MapWriter::run_merge_step() {
  TaskMutex::Turn turn(merge_mutex_);
  co_await turn.wait();
  // The merges take turns, so that a long one neither delays the short ones nor starves.
  const auto merges = list_merges(levels_.runs);
  if (merges.empty()) {
    co_return;
  }
  const MergeRuns merge = merges[context_.counters.merge_step_count % merges.size()];
  std::vector<ChildReference> old_roots;
  for (size_t index = merge.target_index; index < merge.end_index; ++index) {
    levels_.runs[index].is_in_step = true;
    old_roots.push_back(levels_.runs[index].root);
  }
  TreeEdit edit(context_, DriveCause::map);
  RunMerger merger(context_, lookups_, edit);
  std::vector<Frontier> frontiers = co_await merger.move_records(merge, old_roots);
  const std::vector<ChildReference> roots = co_await edit.write_trees(frontiers);
  CounterTable::Update update(counters_, edit.take_counter_changes());
  co_await update.prepare();

  update.apply();
  MapRun& target = levels_.runs[merge.target_index];
  for (size_t index = 0; index < roots.size(); ++index) {
    MapRun& run = levels_.runs[merge.target_index + index];
    run.root = roots[index];
    run.is_in_step = false;
    target.memtable_number = std::max(target.memtable_number, run.memtable_number);
  }
  publish_edit(edit);
}

Task<> MapWriter::relocate_pages(std::span<const SummaryEntry> summary) {
  const std::vector<SummaryEntry> pages = sort_map_pages(summary);
  for (std::span<const SummaryEntry> remaining = pages; !remaining.empty();) {
    const size_t count = std::min<size_t>(remaining.size(), context_.settings.step_leaf_count);
    co_await run_relocation_step(remaining.first(count));
    remaining = remaining.subspan(count);
  }
}

// A page that the published state lacks never returns to it, so one snapshot of the roots decides.
Task<bool> MapWriter::may_have_pages(std::span<const SummaryEntry> summary) {
  const std::vector<SummaryEntry> pages = sort_map_pages(summary);
  for (std::span<const SummaryEntry> remaining = pages; !remaining.empty();) {
    const size_t count = std::min<size_t>(remaining.size(), context_.settings.step_leaf_count);
    const SegmentPin pin(context_.pool);
    const std::vector<ChildReference> roots = list_roots();
    for (const ChildReference& root : roots) {
      const std::vector<SummaryEntry> live_pages =
          co_await find_live_pages(context_, root, remaining.first(count));
      if (!live_pages.empty()) {
        co_return true;
      }
    }
    remaining = remaining.subspan(count);
  }
  co_return false;
}

Task<> MapWriter::run_relocation_step(std::span<const SummaryEntry> pages) {
  TaskMutex::Turn merge_turn(merge_mutex_);
  co_await merge_turn.wait();
  TaskMutex::Turn flush_turn(flush_mutex_);
  co_await flush_turn.wait();
  TreeEdit edit(context_, DriveCause::collection);
  std::vector<Frontier> frontiers;
  bool has_live_pages = false;
  const std::vector<ChildReference> old_roots = list_roots();
  for (const ChildReference& root : old_roots) {
    const std::vector<SummaryEntry> live_pages = co_await find_live_pages(context_, root, pages);
    has_live_pages |= !live_pages.empty();
    co_await rewrite_pages(edit, frontiers.emplace_back(TreeEdit::open_tree(root)), live_pages);
  }
  if (has_live_pages) {
    const std::vector<ChildReference> roots = co_await edit.write_trees(frontiers);
    for (size_t index = 0; index < levels_.runs.size(); ++index) {
      levels_.runs[index].root = roots[index];
    }
    counters_.set_root(roots.back());
    publish_edit(edit);
  }
}

void MapWriter::schedule_merges() {
  begin_due_merges(levels_.runs, context_.settings);
  merge_job_.set_awaited(levels_.runs.size() > max_relaxed_run_count ||
                         std::ranges::any_of(levels_.runs, &MapRun::is_awaited));
  condition_.notify();
}

std::vector<ChildReference> MapWriter::list_roots() const {
  std::vector<ChildReference> roots;
  std::ranges::transform(levels_.runs, std::back_inserter(roots), &MapRun::root);
  roots.push_back(counters_.get_stored().root);
  return roots;
}

void MapWriter::publish_edit(TreeEdit& edit) {
  std::vector<MapRun>& runs = levels_.runs;
  runs.erase(std::remove_if(runs.begin() + 1, runs.end(),
                            [](const MapRun& run) { return run.root.is_null(); }),
             runs.end());
  schedule_merges();
  edit.apply();
  publish_state();
}

void MapWriter::publish_state() {
  const std::vector<StoredRun> runs(levels_.runs.begin(), levels_.runs.end());
  context_.root.publish_section(RootSection::block_map,
                                encode_map_state(runs, counters_.get_stored()));
  DEBUG_ONLY(check_invariants());
}

void MapWriter::check_invariants() const {
  DCHECK(decode_map_state(view_bytes(context_.root.get_section(RootSection::block_map))).ok());
  for (const MapRun& run : levels_.runs) {
    DCHECK_LT(run.memtable_number, levels_.memtable_number);
    DCHECK(!run.is_being_flushed ||
           (&run == &levels_.runs.back() && run.is_merge_source == 0 && !run.is_in_step));
  }
}

}  // namespace dyad
