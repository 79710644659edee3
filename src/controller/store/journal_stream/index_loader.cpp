#include "controller/store/journal_stream/index_loader.h"

#include <ranges>

#include "common/base/log.h"
#include "controller/store/journal_stream/segment_scanner.h"

namespace dyad::journal_stream {
namespace {

// Keeps the background load's reads out of a takeover's pause.
constexpr Duration background_load_delay = 100ms;
constexpr size_t max_loading_segment_count = 8;

}  // namespace

IndexLoader::IndexLoader(SegmentList& segments, GroupReader& reader)
    : segments_(segments),
      reader_(reader),
      start_timer_(segments.context.reactor.create_timer([this] { start_loading(); })),
      tasks_(segments.context.condition) {}

void IndexLoader::open() {
  is_open_ = true;
  // Only releases relieve a journal that is nearly full, as of the frontiers of short epochs.
  const bool is_urgent =
      segments_.get_root_headroom() <= segments_.options.frontier_segment_count ||
      2 * segments_.count_used_segments() > segments_.get_max_used_segment_count();
  start_timer_->start(is_urgent ? Duration() : background_load_delay);
  if (std::exchange(is_started_, false)) {
    start_loading();
  }
}

void IndexLoader::start_loading() {
  if (!std::exchange(is_started_, true) && is_open_ && !segments_.is_section_damaged()) {
    tasks_.spawn(load_segments());
  }
}

// Nothing is released before the load has ended, so it needs no SegmentPin.
Task<> IndexLoader::load_segments() {
  Condition& condition = segments_.context.condition;
  const std::vector<SegmentHandle> segments = segments_.get_segments();
  TaskGroup loads(condition);
  // The newest segments go first, because their scans take longest.
  for (const SegmentHandle& segment : std::views::reverse(segments)) {
    if (segment->state == JournalSegment::State::inherited) {
      co_await condition.wait_until(
          [&] { return loads.get_running_count() < max_loading_segment_count; });
      loads.spawn(load_segment(segment));
    }
  }
  co_await loads.wait_for_all();
  segments_.note_index_change();
  is_loaded_ = true;
}

Task<> IndexLoader::load_segment(SegmentHandle segment) {
  co_await segments_.pool.load_segment(segment->stored.id);
  std::vector<Summary> summaries;
  StoredSegment stored = segment->stored;
  const bool has_summaries = co_await read_summaries(segment, summaries);
  if (!has_summaries) {
    log_warning("partition {}: a summary of journal segment {} is unreadable, so it is scanned",
                segments_.context.assignment.id, stored.id);
    summaries.clear();
    segment->summary_hosts.clear();
    stored = {
        .nonce = stored.nonce, .id = stored.id, .has_adopted_pages = stored.has_adopted_pages};
  }
  std::vector<ListedGroup> tail;
  if (!stored.is_sealed) {
    tail = co_await scan_segment(segment, stored);
  }
  for (const Summary& summary : std::views::reverse(summaries)) {
    for (const ListedGroup& group : summary.groups) {
      segment->index_group(group);
    }
    co_await segments_.context.condition.sleep_for({});
  }
  segment->stored = stored;
  segment->has_groups |= stored.is_sealed != 0;
  for (ListedGroup& group : tail) {
    segment->add_group(std::move(group));
  }
  segment->shrink_index();
  segment->state = JournalSegment::State::closed;
}

Task<bool> IndexLoader::read_summaries(SegmentHandle segment, std::vector<Summary>& summaries) {
  uint32_t end_group_index = segment->stored.summarized_group_count;
  for (SummaryPointer pointer = segment->stored.last_summary; pointer.segment_id != 0;
       pointer = summaries.back().previous) {
    const SegmentHandle host = segments_.find_segment(pointer.segment_id);
    const std::optional<SegmentIdentity> identity = segments_.find_identity(*segment);
    if (host == nullptr || !identity ||
        pointer.location.payload_bytes > segments_.limits.get_narrow_payload_bytes()) {
      co_return false;
    }
    co_await segments_.pool.load_segment(pointer.segment_id);
    std::vector<std::byte> payload(pointer.location.payload_bytes);
    const ReadResult result =
        co_await reader_.read_payload(host, pointer.location, 0, payload, DriveCause::replay);
    std::optional<Summary> summary;
    if (result == ReadResult::intact) {
      summary = decode_summary(payload, identity->layout, segments_.limits);
    }
    if (!summary || summary->groups.back().location.group_index >= end_group_index) {
      co_return false;
    }
    end_group_index = summary->groups.front().location.group_index;
    segment->summary_hosts.insert(pointer.segment_id);
    summaries.push_back(std::move(*summary));
  }
  co_return true;
}

Task<std::vector<ListedGroup>> IndexLoader::scan_segment(SegmentHandle segment,
                                                         StoredSegment stored) {
  StoreContext& context = segments_.context;
  std::optional<NamedWait> wait;
  while (true) {
    const std::optional<SegmentIdentity> identity = segments_.find_identity(*segment);
    if (segments_.pool.is_entry_lost(stored.id)) {
      context.report_loss(Loss::journal);
      co_return std::vector<ListedGroup>();
    }
    if (identity) {
      SegmentScanner scanner(segments_, *identity, stored);
      std::optional<std::vector<ListedGroup>> groups = co_await scanner.scan_groups();
      if (groups) {
        co_return std::move(*groups);
      }
    }
    wait.emplace(context, identity ? WaitCause::failed_drives : WaitCause::damaged_metadata);
    co_await context.condition.sleep_for(store_retry_delay);
  }
}

}  // namespace dyad::journal_stream
