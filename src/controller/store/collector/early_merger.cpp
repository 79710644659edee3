#include "controller/store/collector/early_merger.h"

namespace dyad {
namespace {

// A merge is urgent once this part of the live pages may have died, by discards, or by overwrites
// in a partition whose victims seem nearly full.
constexpr uint64_t early_merge_divisor = 16;
constexpr double early_merge_fill = 0.85;
constexpr Duration merge_check_interval = 100ms;
constexpr Duration idle_merge_delay = 5s;
// A sweep reads its family's whole map, so frequent deletions share one. A background merge is
// followed by a pause of this many times its duration.
constexpr int background_merge_pause_factor = 3;

}  // namespace

void EarlyMerger::open() {
  change_time_ = context_.reactor.get_time();
  tasks_.spawn(run_urgent_merges());
  tasks_.spawn(run_background_merges());
}

void EarlyMerger::note_plan(const SpacePlan& plan, const DestageStatistics& statistics) {
  plan_ = plan;
  if (std::exchange(statistics_, statistics) != statistics) {
    change_time_ = context_.reactor.get_time();
  }
}

bool EarlyMerger::is_merging() const {
  return is_urgent_merge_running_ || may_have_many_dead_pages() || map_.get_statistics().has_sweeps;
}

bool EarlyMerger::may_have_many_dead_pages() const {
  const uint64_t threshold = plan_.used_page_count / early_merge_divisor + plan_.segment_page_count;
  const double max_used_count = early_merge_fill * static_cast<double>(plan_.allocated_page_count);
  const bool seems_full = !context_.assignment.may_grow &&
                          (plan_.headroom_page_count < plan_.preferred_headroom_page_count) &&
                          (static_cast<double>(plan_.used_page_count) > max_used_count);
  const DestageStatistics& merged = merged_statistics_;
  return statistics_.dropped_family_count != merged.dropped_family_count ||
         statistics_.discarded_page_count - merged.discarded_page_count >= threshold ||
         (seems_full && statistics_.inserted_page_count - merged.inserted_page_count >= threshold);
}

Task<> EarlyMerger::run_urgent_merges() {
  for (;;) {
    co_await context_.condition.wait_until([this] { return may_have_many_dead_pages(); });
    merged_statistics_ = statistics_;
    is_urgent_merge_running_ = true;
    co_await map_.finish_merges();
    is_urgent_merge_running_ = false;
    co_await context_.condition.sleep_for(merge_check_interval);
  }
}

Task<> EarlyMerger::run_background_merges() {
  for (;;) {
    co_await context_.condition.sleep_for(merge_check_interval);
    const TimePoint start_time = context_.reactor.get_time();
    const BlockMapStatistics map = map_.get_statistics();
    if (map.has_sweeps ||
        (map.unmerged_leaf_count > 0 && start_time - change_time_ >= idle_merge_delay)) {
      co_await map_.finish_merges(MergePace::background);
      co_await root_.commit_root();
      co_await context_.condition.sleep_for(background_merge_pause_factor *
                                            (context_.reactor.get_time() - start_time));
    }
  }
}

}  // namespace dyad
