#include "controller/store/journal_stream/segment_reclaimer.h"

#include <ranges>

namespace dyad::journal_stream {
namespace {

constexpr Duration sweep_interval = 100ms;
constexpr Duration max_slice_work = 100us;
// Up to this part of the limit, the journal's records wait for an ordinary destage.
constexpr uint32_t idle_length_divisor = 4;
// Live records may pin this many times their bytes. A copy forward then frees more than it writes.
constexpr uint32_t kept_length_factor = 2;

}  // namespace

SegmentReclaimer::SegmentReclaimer(SegmentList& segments, GroupAppender& appender,
                                   GroupAppender& copy_appender, GroupReader& reader,
                                   const IndexLoader& loader, ReplayTest may_replay)
    : segments_(segments),
      appender_(appender),
      copy_appender_(copy_appender),
      loader_(loader),
      may_replay_(std::move(may_replay)),
      copier_(segments, copy_appender, reader, may_replay_),
      sweep_timer_(segments.context.reactor.create_timer([this] { request_sweep(); })),
      copies_(segments.context.condition),
      tasks_(segments.context.condition) {
  tasks_.spawn(sweep_repeatedly());
}

void SegmentReclaimer::request_sweep() {
  is_sweep_due_ = true;
  segments_.context.condition.notify();
}

JournalPressure SegmentReclaimer::get_pressure() const {
  const uint32_t limit = get_soft_limit();
  const uint32_t count = count_charged_segments();
  if (4 * count > 3 * limit || is_full()) {
    return JournalPressure::over_three_quarters_full;
  }
  if (2 * count > limit) {
    return JournalPressure::over_half_full;
  }
  return idle_length_divisor * count > limit ? JournalPressure::filling : JournalPressure::low;
}

bool SegmentReclaimer::is_full() const {
  return count_charged_segments() >= segments_.get_max_used_segment_count() ||
         segments_.get_root_headroom() == 0;
}

Lsn SegmentReclaimer::get_urgent_lsn(VolumeId volume_id) const {
  const auto volume = volumes_.find(volume_id);
  return volume != volumes_.end() ? volume->second.urgent_lsn : 0;
}

void SegmentReclaimer::close_degraded_segments() {
  appender_.leave_degraded_segment();
  copy_appender_.leave_degraded_segment();
  segments_.close_degraded_frontier();
}

size_t SegmentReclaimer::count_evicted_segments(const Usage& usage) const {
  size_t count = usage.segments.size();
  while (count > 0 && !segments_.is_degraded(*usage.segments[count - 1].segment)) {
    --count;
  }
  return count;
}

uint32_t SegmentReclaimer::count_charged_segments() const {
  auto& [count, version] = used_segment_count_;
  if (version != segments_.get_index_version()) {
    version = segments_.get_index_version();
    count = segments_.count_used_segments();
  }
  return subtract_saturating(count, offline_segment_count_);
}

uint32_t SegmentReclaimer::get_soft_limit() const {
  return std::clamp<uint64_t>(count_charged_segments() + growth_limit_, idle_length_divisor,
                              segments_.get_max_used_segment_count());
}

// The open segment is one of those that may wait. Another keeps a busy destage's journal below
// half of the limit, where it would stop the other shards.
size_t SegmentReclaimer::get_idle_segment_count() const {
  if (segments_.get_root_headroom() == 0) {
    return 0;
  }
  const uint32_t limit = get_soft_limit();
  return std::max(limit / idle_length_divisor - 1, is_destage_busy_ ? limit / 2 - 2 : 0);
}

Task<> SegmentReclaimer::sweep_repeatedly() {
  Condition& condition = segments_.context.condition;
  co_await condition.wait_until([this] { return loader_.is_loaded(); });
  uint64_t closed_count = 0;
  while (true) {
    co_await condition.wait_until(
        [&] { return is_sweep_due_ || closed_count != segments_.get_closed_count(); });
    is_sweep_due_ = false;
    close_degraded_segments();
    closed_count = segments_.get_closed_count();
    is_measuring_ = true;
    Usage usage = co_await measure_usage();
    is_measuring_ = false;
    release_dead_segments(usage);
    if (!usage.segments.empty()) {
      sweep_timer_->start(sweep_interval);
    }
    const bool was_full = is_full();
    update_volumes(usage);
    count_offline_segments(usage);
    start_copy(usage);
    if (was_full != is_full()) {
      appender_.wake_sources();
    }
  }
}

// A closed segment does not change, a dead record stays dead, and only this task releases.
Task<SegmentReclaimer::Usage> SegmentReclaimer::measure_usage() {
  Usage usage;
  const std::vector<SegmentHandle> segments = segments_.get_segments();
  Duration slice_start = metered_work;
  for (const SegmentHandle& segment : segments) {
    SegmentUsage segment_usage = measure_segment(segment, usage);
    usage.live_bytes += segment_usage.live_bytes;
    if (segment->state == JournalSegment::State::closed) {
      usage.segments.push_back(std::move(segment_usage));
    } else if (segment->is_for_copies && segment->has_groups &&
               segment_usage.last_live_lsns.empty() && copies_.get_running_count() == 0) {
      copy_appender_.leave_open_segment();
    }
    if (metered_work - slice_start > max_slice_work) {
      co_await segments_.context.condition.sleep_for({});
      slice_start = metered_work;
    }
  }
  co_return usage;
}

SegmentReclaimer::SegmentUsage SegmentReclaimer::measure_segment(const SegmentHandle& segment,
                                                                 Usage& usage) const {
  SegmentUsage segment_usage{.segment = segment};
  if (segment->is_copied) {
    return segment_usage;
  }
  for (const auto& [volume_id, runs] : segment->runs) {
    for (const RecordRun& run : runs) {
      const LiveRange range = find_live_range(may_replay_, volume_id, run);
      if (range.is_empty()) {
        continue;
      }
      // A record counts as a page, since the limit also bounds the number of records.
      segment_usage.live_bytes += (range.end_lsn - range.first_lsn) * page_bytes;
      VolumeUsage& volume = usage.volumes[volume_id];
      volume.first_live_lsn =
          std::min(volume.first_live_lsn, range.has_records() ? range.first_lsn : run.commit_lsn);
      Lsn& last_lsn = segment_usage.last_live_lsns[volume_id];
      last_lsn = std::max({last_lsn, range.has_records() ? range.end_lsn - 1 : 0,
                           range.has_evidence ? run.commit_lsn : 0});
    }
  }
  return segment_usage;
}

void SegmentReclaimer::release_dead_segments(Usage& usage) {
  std::vector<SegmentHandle> dead_segments;
  for (const SegmentUsage& segment : usage.segments) {
    if (segment.last_live_lsns.empty()) {
      segment.segment->drop_summaries();
      dead_segments.push_back(segment.segment);
    }
  }
  std::set<SegmentId> summary_hosts;
  for (const SegmentHandle& segment : segments_.get_segments()) {
    summary_hosts.insert(segment->summary_hosts.begin(), segment->summary_hosts.end());
  }
  std::erase_if(dead_segments, [&](const SegmentHandle& segment) {
    return summary_hosts.contains(segment->stored.id);
  });
  if (!dead_segments.empty()) {
    segments_.release_segments(dead_segments);
    appender_.wake_sources();
    std::erase_if(usage.segments, [](const SegmentUsage& entry) {
      return entry.segment->state == JournalSegment::State::released;
    });
  }
}

size_t SegmentReclaimer::get_dense_segment_count(const Usage& usage) const {
  return kept_length_factor * divide_round_up(usage.live_bytes, segments_.get_segment_bytes());
}

void SegmentReclaimer::update_volumes(Usage& usage) {
  const size_t excess_count = subtract_saturating(
      usage.segments.size(), std::min(get_idle_segment_count(), get_dense_segment_count(usage)));
  for (const SegmentUsage& segment :
       std::span(usage.segments).first(std::max(excess_count, count_evicted_segments(usage)))) {
    for (const auto& [volume_id, last_lsn] : segment.last_live_lsns) {
      Lsn& urgent_lsn = usage.volumes.at(volume_id).urgent_lsn;
      urgent_lsn = std::max(urgent_lsn, last_lsn);
    }
  }
  const TimePoint now = segments_.context.reactor.get_time();
  for (auto& [volume_id, volume] : usage.volumes) {
    const auto previous = volumes_.find(volume_id);
    // A copy makes the records the newest, and does not end the stall.
    const bool is_unchanged = previous != volumes_.end() &&
                              previous->second.first_live_lsn == volume.first_live_lsn &&
                              (previous->second.urgent_lsn > 0 || is_stalled(volume_id));
    volume.progress_time = is_unchanged ? previous->second.progress_time : now;
  }
  volumes_ = std::move(usage.volumes);
}

// An offline volume adds no records, and must not stop the others (S1).
void SegmentReclaimer::count_offline_segments(const Usage& usage) {
  const auto is_offline = [this](VolumeId volume_id) {
    return !appender_.has_source(volume_id) && is_stalled(volume_id);
  };
  std::set<SegmentId> ids;
  for (const auto& [segment, last_live_lsns, live_bytes] : usage.segments) {
    if (std::ranges::any_of(std::views::keys(last_live_lsns), is_offline)) {
      ids.insert(segment->stored.id);
      ids.insert(segment->summary_hosts.begin(), segment->summary_hosts.end());
    }
  }
  offline_segment_count_ = ids.size();
}

void SegmentReclaimer::start_copy(const Usage& usage) {
  if (copies_.get_running_count() > 0) {
    return;
  }
  const bool is_sparse = usage.segments.size() > get_dense_segment_count(usage);
  const size_t evicted_count = count_evicted_segments(usage);
  for (size_t index = 0; index < usage.segments.size(); ++index) {
    const SegmentUsage& segment = usage.segments[index];
    const bool is_worthwhile =
        index < evicted_count ||
        (is_sparse && kept_length_factor * segment.live_bytes < segments_.get_segment_bytes());
    if (is_worthwhile && !segment.last_live_lsns.empty() &&
        std::ranges::all_of(std::views::keys(segment.last_live_lsns),
                            std::bind_front(&SegmentReclaimer::is_stalled, this))) {
      copies_.spawn(copy_forward(segment.segment));
      return;
    }
  }
}

bool SegmentReclaimer::is_stalled(VolumeId volume_id) const {
  return segments_.context.reactor.get_time() - volumes_.at(volume_id).progress_time >=
         segments_.options.stall_timeout;
}

Task<> SegmentReclaimer::copy_forward(SegmentHandle segment) {
  segment->is_copied = co_await copier_.copy_segment(segment);
  // The delay bounds the cost of copies that fail, or that do not get denser.
  if (!segment->is_copied || segment->is_for_copies) {
    co_await segments_.context.condition.sleep_for(segments_.options.stall_timeout);
  }
  request_sweep();
}

}  // namespace dyad::journal_stream
