#include "controller/store/collector/segment_collector.h"

#include "common/base/log.h"

namespace dyad {
namespace {

// A round without room for moves looks this far for victims that need none.
constexpr size_t max_passed_victim_count = 64;

}  // namespace

Task<RoundResult> SegmentCollector::run_round(RoundLimits limits) {
  SegmentTable& table = segments_.get_table();
  std::vector<SegmentHold> holds;
  std::vector<SegmentId> victim_ids;
  uint64_t capacity = 0;
  while (victim_ids.size() < limits.max_victim_count &&
         holds.size() - victim_ids.size() < max_passed_victim_count) {
    const std::optional<SegmentInfo> victim = co_await table.choose_victim(limits.policy);
    if (!victim || victim->live_page_count > limits.max_utilization * victim->page_capacity) {
      break;
    }
    const bool has_room =
        victim->stream == StreamKind::map ||
        get_round_page_count() + victim->live_page_count <= limits.max_moved_page_count;
    if (!has_room && get_round_page_count() > 0) {
      break;
    }
    holds.emplace_back(table, victim->layout.id);
    if (has_room && co_await empty_segment(*victim)) {
      victim_ids.push_back(victim->layout.id);
      capacity += victim->page_capacity;
    }
    co_await services_.context.condition.sleep_for({});
  }
  if (victim_ids.empty()) {
    co_return RoundResult();
  }

  co_await mover_.publish_moves();
  holds.clear();
  for (const SegmentId id : victim_ids) {
    table.release_segment(id);
  }
  co_await segments_.get_roots().commit_root();
  const RoundResult result{victim_ids.size(),
                           subtract_saturating(capacity, get_round_page_count())};
  round_start_count_ = mover_.get_moved_page_count();
  ++round_count_;
  victim_count_ += victim_ids.size();
  co_return result;
}

Task<bool> SegmentCollector::empty_segment(const SegmentInfo& victim) {
  std::vector<SummaryEntry> summary;
  if (!co_await services_.reader.read_summary(victim.contents, summary)) {
    log_error("partition {}: a part of the summary of segment {} is lost, so it is not collected",
              services_.context.assignment.id, victim.layout.id);
    damaged_segments_.emplace_back(services_.pool, victim.layout.id);
    co_return false;
  }
  if (victim.stream == StreamKind::map) {
    co_await services_.map.relocate_pages(summary);
  } else {
    co_await mover_.move_live_pages(victim.layout, summary);
  }
  co_return true;
}

CollectorStatistics SegmentCollector::get_statistics() const {
  return {.round_count = round_count_,
          .victim_count = victim_count_,
          .moved_page_count = mover_.get_moved_page_count(),
          .lost_page_count = mover_.get_lost_page_count()};
}

}  // namespace dyad
