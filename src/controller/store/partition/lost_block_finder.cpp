#include "controller/store/partition/lost_block_finder.h"

#include "common/base/work_meter.h"
#include "common/format/checksum_table.h"
#include "controller/store/stripe/unit_state.h"

namespace dyad {
namespace {

constexpr size_t max_query_count = 4;
// A part of the list takes this long, unless it has max_query_range_count ranges first.
constexpr Duration query_duration = 200ms;
constexpr size_t max_query_range_count = 16384;
// For drives that the map needs. A query keeps a SegmentPin meanwhile.
constexpr Duration query_timeout = 3s;
constexpr uint64_t max_checked_block_count = 256;
constexpr uint32_t max_step_check_count = 256;
// While a volume has lost blocks, counting them takes at most a twentieth of the time.
constexpr int count_pause_factor = 20;
constexpr Duration min_count_pause = 1s;

// Returns whether `task` has ended within `timeout`. Otherwise it is cancelled.
Task<bool> run_with_timeout(Condition& condition, Task<> task, Duration timeout) {
  TaskGroup tasks(condition);
  TaskGroup timer(condition);
  timer.spawn(condition.sleep_for(timeout));
  tasks.spawn(std::move(task));
  co_await condition.wait_until(
      [&] { return tasks.get_running_count() == 0 || timer.get_running_count() == 0; });
  co_return tasks.get_running_count() == 0;
}

}  // namespace

void LostBlockFinder::open() {
  is_open_ = true;
  VolumeLosses losses = state_.get_losses(volume_.log.get_volume_id());
  losses.may_lack_journal_tail = 0;
  state_.set_losses(losses);
  request_count_ += losses.may_have_lost_blocks;
  tasks_.spawn(run_counts());
  services_.context.condition.notify();
}

void LostBlockFinder::answer_query(LostRangeQuery query) {
  if (queries_.get_running_count() >= max_query_count) {
    query.on_done(absl::UnavailableError("the volume has too many lists in progress"));
  } else {
    queries_.spawn(run_query(std::move(query)));
  }
}

void LostBlockFinder::request_count() {
  ++request_count_;
  services_.context.condition.notify();
}

LostBlocks LostBlockFinder::get_lost_blocks() const {
  return std::max(
      counted_blocks_, volume_.lost_pages.summarize_pages(),
      [](const LostBlocks& left, const LostBlocks& right) { return left.count < right.count; });
}

Task<> LostBlockFinder::collect_ranges(LostRanges& result) {
  const Reactor& reactor = services_.context.reactor;
  co_await services_.context.condition.wait_until([this] { return is_open_; });
  const TimePoint end_time = reactor.get_time() + query_duration;
  while (result.next_offset_bytes && result.ranges.size() < max_query_range_count &&
         reactor.get_time() < end_time) {
    const LostRanges part = co_await find_ranges(*result.next_offset_bytes);
    std::ranges::for_each(part.ranges, std::bind_front(&LostRanges::append_range, &result));
    result.next_offset_bytes = part.next_offset_bytes;
  }
}

Task<> LostBlockFinder::run_query(LostRangeQuery query) {
  LostRanges result{.next_offset_bytes = query.offset_bytes};
  const bool has_ended =
      co_await run_with_timeout(services_.context.condition, collect_ranges(result), query_timeout);
  if (has_ended || result.next_offset_bytes != query.offset_bytes) {
    query.on_done(std::move(result));
  } else {
    query.on_done(absl::FailedPreconditionError(
        "the volume's map waits for faulty drives: see 'dyad status'"));
  }
}

Task<> LostBlockFinder::run_counts() {
  StoreContext& context = services_.context;
  const VolumeId volume_id = volume_.log.get_volume_id();
  for (;;) {
    co_await context.condition.wait_until([this] {
      return is_count_pending() || counted_blocks_.count > 0 || volume_.lost_pages.get_count() > 0;
    });
    const uint64_t request_count = request_count_;
    const TimePoint start_time = context.reactor.get_time();
    counted_blocks_ = co_await count_blocks();
    counted_request_count_ = request_count;
    VolumeLosses losses = state_.get_losses(volume_id);
    losses.may_have_lost_blocks = counted_blocks_.count > 0 || is_count_pending() ? 1 : 0;
    state_.set_losses(losses);
    co_await context.condition.sleep_for(std::max<Duration>(
        min_count_pause, (context.reactor.get_time() - start_time) * count_pause_factor));
  }
}

Task<LostBlocks> LostBlockFinder::count_blocks() {
  LostBlocks blocks{.volume_id = volume_.log.get_volume_id()};
  uint64_t end_index = 0;
  for (std::optional<uint64_t> offset_bytes = 0; offset_bytes;) {
    const LostRanges part = co_await find_ranges(*offset_bytes);
    for (const auto& [range_offset, length_bytes] : part.ranges) {
      blocks.offset_bytes =
          blocks.count == 0 ? round_down(range_offset, page_bytes) : blocks.offset_bytes;
      const uint64_t first_index = std::max(end_index, range_offset / page_bytes);
      end_index = divide_round_up(range_offset + length_bytes, page_bytes);
      blocks.count += end_index - first_index;
    }
    offset_bytes = part.next_offset_bytes;
  }
  co_return blocks;
}

// The cache releases a record only once the published runs have it, so the memtables add no loss.
Task<LostRanges> LostBlockFinder::find_ranges(uint64_t offset_bytes) {
  co_await table_.load_table();
  co_await services_.context.condition.sleep_for({});
  const uint64_t block_count = divide_round_up(volume_.assignment.target.size_bytes, page_bytes);
  const MapPosition origin = get_position(volume_.get_key(0));
  LostRanges result;
  if (offset_bytes / page_bytes >= block_count) {
    co_return result;
  }
  const SegmentPin pin(table_);
  const MapScanStep step =
      co_await services_.map.scan({origin + offset_bytes / page_bytes, origin + block_count - 1});
  MapPosition end = step.interval.last + 1;
  uint32_t check_count = 0;
  for (const MapRange& candidate : list_candidates(step)) {
    for (MapPosition first = candidate.interval.first;
         first < std::min(end, candidate.interval.last + 1);) {
      const uint64_t count = std::min(max_checked_block_count, candidate.interval.last + 1 - first);
      co_await check_blocks(first - origin, count, result);
      first += count;
      end = ++check_count < max_step_check_count ? end : first;
    }
  }
  if (end - origin < block_count) {
    result.next_offset_bytes = (end - origin) * page_bytes;
  }
  co_return result;
}

std::vector<MapRange> LostBlockFinder::list_candidates(const MapScanStep& step) const {
  MapSlice candidates;
  for (const MapInterval interval : step.lost_intervals) {
    candidates.ranges.push_back({interval});
  }
  for (const MapEntry& entry : step.entries) {
    if (entry.attributes.lost_sectors != 0 || may_be_lost(entry.pointer)) {
      candidates.ranges.push_back({{entry.position, entry.position}});
    }
  }
  charge_work(record_visit_cost * step.entries.size());
  candidates.normalize_ranges();
  return std::move(candidates.ranges);
}

Task<> LostBlockFinder::check_blocks(uint64_t first_index, uint64_t block_count,
                                     LostRanges& result) {
  co_await services_.context.condition.sleep_for({});
  std::vector<BlockLookup> lookups(block_count);
  co_await services_.map.lookup(volume_.get_key(first_index), lookups, DriveCause::collection);
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(block_count * page_bytes);
  std::vector<PageRead> reads;
  for (size_t index = 0; index < block_count; ++index) {
    if (has_stored_page(lookups[index]) && may_be_lost(lookups[index].value.pointer)) {
      reads.push_back({lookups[index].value.pointer, {&buffer[index * page_bytes], page_bytes}});
    }
  }
  co_await services_.reader.read_pages(reads, DriveCause::collection);
  for (const PageRead& read : reads) {
    if (read.is_lost) {
      lookups[(read.destination.data() - buffer.get()) / page_bytes].state = BlockState::lost;
    }
  }
  for (size_t index = 0; index < block_count; ++index) {
    if (const BlockLookup& lookup = lookups[index]; lookup.state != BlockState::unmapped) {
      add_sectors(first_index + index,
                  lookup.state == BlockState::lost ? all_sectors : lookup.value.lost_sectors,
                  result);
    }
  }
}

// A released segment counts, since the collector may just have recorded its losses.
bool LostBlockFinder::may_be_lost(const BlockPointer& pointer) const {
  if (pointer.is_null()) {
    return false;
  }
  const std::optional<SegmentInfo> segment = table_.find_segment(pointer.address.segment_id);
  return !segment || segment->evacuation_cause == EvacuationCause::damaged ||
         is_abandoned(services_.context, segment->layout);
}

void LostBlockFinder::add_sectors(uint64_t page_index, SectorMask sectors,
                                  LostRanges& result) const {
  if (sectors != 0 && volume_.log.may_overlap(page_index)) {
    std::array<std::byte, page_bytes> page;
    sectors &= volume_.log.read_sectors(page_index * page_bytes, page).uncached_sectors;
  }
  for (uint32_t sector = 0; sector < sectors_per_page; ++sector) {
    const uint64_t offset_bytes = page_index * page_bytes + uint64_t{sector} * sector_bytes;
    if ((sectors >> sector & 1) != 0 && offset_bytes < volume_.assignment.target.size_bytes) {
      result.append_range({offset_bytes, sector_bytes});
    }
  }
}

}  // namespace dyad
