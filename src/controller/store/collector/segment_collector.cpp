#include "controller/store/collector/segment_collector.h"

#include "common/base/log.h"
#include "controller/store/stripe/stream_writer.h"

namespace dyad {
namespace {

// A round without room for moves looks this far for victims that need none.
constexpr size_t max_passed_victim_count = 256;
// A relocation leaves new, nearly empty segments of the map, which would be the best victims
// forever. So at most this part of a round's victims are relocated.
constexpr size_t relocation_divisor = 4;
// A round takes no victim after this long, so that slow drives do not free space in rare bursts.
constexpr Duration max_round_duration = 200ms;

}  // namespace

Task<RoundResult> SegmentCollector::run_round(RoundLimits limits) {
  mover_.set_data_width(get_data_width());
  RoundResult result;
  std::vector<SegmentHold> holds;
  std::vector<SegmentId> data_victim_ids;
  size_t relocation_count = 0;
  const Reactor& reactor = services_.context.reactor;
  const TimePoint end_time = reactor.get_time() + max_round_duration;
  const auto has_budget = [&] {
    return reactor.get_time() < end_time && job_.get_delay(reactor.get_time()) == Duration();
  };
  for (size_t passed_count = 0; result.victim_count < limits.max_victim_count &&
                                passed_count < max_passed_victim_count &&
                                (data_victim_ids.empty() || has_budget());) {
    const std::optional<SegmentInfo> victim = co_await table_.choose_victim(limits.policy);
    if (!victim ||
        (limits.policy != VictimPolicy::evacuation &&
         victim->live_page_count > limits.max_utilization * victim->reusable_page_count)) {
      break;
    }
    const bool has_room = has_room_for(*victim, limits);
    if (!has_room && result.victim_count > 0) {
      break;
    }
    const SegmentId id = victim->layout.id;
    holds.emplace_back(table_, id);
    const bool is_relocation = victim->stream == StreamKind::map && victim->live_page_count > 0;
    if (!has_room ||
        (is_relocation && ++relocation_count > limits.max_victim_count / relocation_divisor)) {
      ++passed_count;
      co_await services_.context.condition.sleep_for({});  // The next choice may rate all segments.
      continue;
    }
    planned_page_count_ = mover_.get_moved_page_count() +
                          (victim->stream == StreamKind::map ? 0 : victim->live_page_count);
    co_await empty_segment(*victim);
    planned_page_count_ = 0;
    ++result.victim_count;
    job_.charge_step(compute_drive_cost(victim->layout.get_column_count(),
                                        uint64_t{2} * victim->live_page_count * page_bytes));
    if (victim->stream == StreamKind::map) {
      holds.pop_back();
      table_.release_segment(id);
    } else {
      data_victim_ids.push_back(id);
      result.freed_page_count += victim->reusable_page_count;
    }
    co_await services_.context.condition.sleep_for({});
  }

  if (!data_victim_ids.empty()) {
    co_await mover_.publish_moves();
  }
  holds.clear();
  for (const SegmentId id : data_victim_ids) {
    table_.release_segment(id);
  }
  if (result.victim_count > 0) {
    co_await root_.commit_root();
    ++round_count_;
  }
  result.freed_page_count = subtract_saturating(result.freed_page_count, get_round_page_count());
  round_start_count_ = mover_.get_moved_page_count();
  victim_count_ += result.victim_count;
  co_return result;
}

Task<> SegmentCollector::release_empty_map_segments() {
  bool has_released = false;
  const std::vector<SegmentId> ids = co_await table_.list_segments(StreamKind::map);
  for (const SegmentId id : ids) {
    const std::optional<SegmentInfo> segment = table_.find_segment(id);
    if (!segment || segment->stream != StreamKind::map || segment->live_page_count > 0 ||
        table_.is_busy(id)) {
      continue;
    }
    const SegmentHold hold(table_, id);
    const std::vector<SummaryEntry> summary = co_await read_summary(*segment);
    if (!co_await services_.map.may_have_pages(summary)) {
      table_.release_segment(id);
      ++victim_count_;
      has_released = true;
    }
  }
  if (has_released) {
    co_await root_.commit_root();
  }
}

// The map's pages are rewritten from the map's reserve, so they are not counted.
bool SegmentCollector::has_room_for(const SegmentInfo& victim, const RoundLimits& limits) const {
  if (victim.live_page_count == 0) {
    return true;
  }
  if (victim.stream == StreamKind::map) {
    return table_.get_available_bytes(StreamKind::map) > 0;
  }
  return get_round_page_count() + victim.live_page_count <= limits.max_moved_page_count &&
         mover_.get_unwritten_page_count() + victim.live_page_count <=
             count_available_pages(victim.page_capacity);
}

uint32_t SegmentCollector::get_data_width() const {
  return std::max<uint32_t>(
      table_.get_usage().segment_bytes / services_.context.get_geometry().unit_bytes, 1);
}

uint64_t SegmentCollector::count_available_pages(uint64_t segment_page_count) const {
  return table_.get_available_bytes(StreamKind::moved) /
         std::max<uint64_t>(table_.get_usage().segment_bytes, 1) * segment_page_count;
}

bool SegmentCollector::has_spare_room() const {
  const uint64_t unwritten_count =
      mover_.get_unwritten_page_count() +
      subtract_saturating(planned_page_count_, mover_.get_moved_page_count());
  if (unwritten_count == 0) {
    return true;
  }
  const uint64_t segment_page_count =
      get_page_capacity(services_.context.get_geometry(), get_data_width());
  return unwritten_count + segment_page_count <= count_available_pages(segment_page_count);
}

Task<std::vector<SummaryEntry>> SegmentCollector::read_summary(const SegmentInfo& segment) {
  std::vector<SummaryEntry> summary;
  if (co_await services_.reader.read_summary(segment.contents, summary)) {
    co_return summary;
  }
  log_error("partition {}: a part of the summary of segment {} is lost, so the map is searched",
            services_.context.assignment.id, segment.layout.id);
  co_return co_await services_.map.find_segment_pages(segment.layout);
}

Task<> SegmentCollector::empty_segment(const SegmentInfo& victim) {
  const std::vector<SummaryEntry> summary = co_await read_summary(victim);
  if (victim.stream != StreamKind::map) {
    co_await mover_.move_live_pages(victim.layout, summary);
  } else if (co_await services_.map.may_have_pages(summary)) {
    co_await services_.map.relocate_pages(summary);
  }
}

CollectorStatistics SegmentCollector::get_statistics() const {
  return {.round_count = round_count_,
          .victim_count = victim_count_,
          .moved_page_count = mover_.get_moved_page_count(),
          .lost_page_count = mover_.get_lost_page_count()};
}

}  // namespace dyad
