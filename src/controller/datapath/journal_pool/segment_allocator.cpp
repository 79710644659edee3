#include "controller/datapath/journal_pool/segment_allocator.h"

#include <limits>

#include "common/base/check.h"

namespace dyad {
namespace {

constexpr uint64_t preallocation_tag = ~uint64_t{0};  // A header write has its segment's index.
// A takeover is slow until the pool is preallocated, so that normally runs without pauses, in
// writes of a chunk. Beside a journal in use it has writes of this size, and pauses after each for
// this multiple of its latency.
constexpr uint64_t paced_preallocation_write_bytes = 64 * kib;
constexpr int preallocation_pause_factor = 4;
constexpr Duration preallocation_retry_delay = 1s;
// No segment is started this soon after host writes have waited for the drives. The maximum exceeds
// a backlog's pause limit, and keeps a lasting overload from postponing erasure indefinitely.
constexpr Duration write_wait_retention = 250ms;
constexpr Duration max_yield_duration = 5s;

// Small segments fill faster than a header write completes, so more of them are kept ready.
size_t get_ready_target(const JournalPoolLayout& layout) {
  return std::clamp<size_t>(4 * mib / layout.segment_bytes, 1, 4);
}

void mark_for_erasure(Segment& segment) {
  segment.needs_erasure = true;
  segment.is_preallocated = false;
}

}  // namespace

SegmentAllocator::SegmentAllocator(Reactor& reactor, DriveQueue& foreground_drives,
                                   DriveQueue& background_drives, const PoolAssignment& pool,
                                   uint32_t shard_index, LivenessTest is_live,
                                   const std::atomic<TimePoint>& write_wait_time)
    : reactor_(reactor),
      layout_(pool.layout),
      port_(foreground_drives, pool.get_own_half(), *this),
      background_port_(background_drives, pool.get_own_half(), *this),
      is_live_(std::move(is_live)),
      write_wait_time_(write_wait_time),
      unscanned_count_(layout_.segments_per_shard),
      preallocation_timer_(reactor.create_timer([this] { preallocate_next_part(); })) {
  for (uint32_t index = 0; index < layout_.segments_per_shard; ++index) {
    segments_.push_back({.location{layout_, pool.slot, shard_index, index}});
  }
}

void SegmentAllocator::adopt_segment(Segment& segment, const SegmentHeader& header,
                                     bool needs_headers) {
  --unscanned_count_;
  segment.is_preallocated = header.is_preallocated != 0;
  const bool is_free = header.nonce == 0 && is_dead(segment);
  adopt_volumes(segment, header, is_free);
  if (is_free && !needs_headers) {
    add_free_segment(segment, segment.is_preallocated);
  } else {
    segment.state = Segment::State::closed;
    closed_.insert(closed_.begin(), &segment);
  }
}

// A segment that was in use may hold torn groups, whose volumes no scan reports.
void SegmentAllocator::adopt_volumes(Segment& segment, const SegmentHeader& header, bool is_free) {
  const bool is_list_complete = is_free && header.volume_count <= SegmentHeader::max_volume_count;
  const auto ids = std::span(header.volume_ids).first(is_list_complete ? header.volume_count : 0);
  segment.has_host_data = !is_list_complete || !ids.empty();
  if (is_list_complete && std::ranges::none_of(ids, [&](VolumeId id) { return is_deleted(id); })) {
    volume_ids_.insert(ids.begin(), ids.end());
  } else {
    mark_for_erasure(segment);
  }
}

// Only a deletion makes a volume's future records dead.
bool SegmentAllocator::is_deleted(VolumeId volume_id) {
  constexpr Lsn last_lsn = std::numeric_limits<Lsn>::max() - 1;
  return !is_live_({volume_id, std::numeric_limits<Epoch>::max(), last_lsn, last_lsn});
}

void SegmentAllocator::mark_segments_for_erasure() {
  if (std::erase_if(volume_ids_, [&](VolumeId id) { return is_deleted(id); }) == 0) {
    return;
  }
  for (Segment& segment : segments_) {
    if (segment.has_host_data) {
      mark_for_erasure(segment);
    }
  }
  std::ranges::partition(free_, [](const Segment* segment) { return !segment->is_preallocated; });
  schedule_preallocation();
}

Segment* SegmentAllocator::activate_segment() {
  if (ready_.empty()) {
    return nullptr;
  }
  Segment* segment = ready_.back();
  ready_.pop_back();
  ++active_count_;
  segment->state = Segment::State::active;
  segment->has_host_data = true;
  segment->appends = {.needs_seal = true};
  return segment;
}

void SegmentAllocator::close_segment(Segment& segment) {
  --active_count_;
  segment.state = Segment::State::closed;
  closed_.push_back(&segment);
}

// The first ready segments of a new pool precede any preallocation, and others a deletion.
void SegmentAllocator::replace_unallocated_ready_segment() {
  const auto segment = std::ranges::find(ready_, false, &Segment::is_preallocated);
  if (ready_.size() == get_ready_target(layout_) && segment != ready_.end() && !free_.empty() &&
      free_.back()->is_preallocated && port_.can_submit(2)) {
    write_headers(**segment, Segment::State::freeing);
    ready_.erase(segment);
  }
}

void SegmentAllocator::poll() {
  replace_unallocated_ready_segment();
  while (ready_.size() + opening_count_ < get_ready_target(layout_) && !free_.empty() &&
         port_.can_submit(2) && reactor_.get_time() >= retry_time_) {
    ++opening_count_;
    write_headers(*free_.back(), Segment::State::opening);
    free_.pop_back();
  }
}

bool SegmentAllocator::reclaim_segments() {
  mark_segments_for_erasure();
  std::erase_if(closed_, [&](Segment* segment) {
    if (!port_.can_submit(2) || !is_dead(*segment)) {
      return false;
    }
    segment->is_urgent = false;
    segment->appends = {};
    segment->unindexed_entries.clear();
    write_headers(*segment, Segment::State::freeing);
    return true;
  });
  mark_urgent_segments();
  return !closed_.empty() || ready_.size() < get_ready_target(layout_) ||
         std::ranges::any_of(segments_, &Segment::needs_erasure);
}

bool SegmentAllocator::is_dead(Segment& segment) {
  while (!segment.ranges.empty() && !is_live_(segment.ranges.back())) {
    segment.ranges.pop_back();
  }
  return segment.ranges.empty() && segment.appends.uncounted_record_count == 0 &&
         segment.appends.submitted_block_count == 0;
}

JournalPressure SegmentAllocator::get_pressure() const {
  if (closed_.size() > get_scanned_count() * 3 / 4) {
    return JournalPressure::over_three_quarters_full;
  }
  if (closed_.size() > get_scanned_count() / 2) {
    return JournalPressure::over_half_full;
  }
  return closed_.size() > get_retained_count() ? JournalPressure::filling : JournalPressure::low;
}

JournalPressure SegmentAllocator::get_volume_pressure(VolumeId volume_id) const {
  const auto has_live_record = [&](const Segment* segment) {
    return std::ranges::any_of(
        std::ranges::equal_range(segment->ranges, volume_id, {}, &LsnRange::volume_id),
        [this](const LsnRange& range) { return is_live_(range); });
  };
  const bool is_exhausted =
      is_using_reserve() &&
      std::ranges::any_of(std::span(closed_).first(get_unreserved_count()), has_live_record);
  return is_exhausted ? JournalPressure::exhausted : get_pressure();
}

void SegmentAllocator::mark_urgent_segments() {
  if (closed_.empty()) {
    urgent_lsns_.clear();
  }
  // The older segments may never be freed, so the volumes in the reserve must not wait for them.
  const size_t excess_count =
      subtract_saturating(closed_.size(), is_using_reserve() ? 0 : get_retained_count());
  for (size_t index = 0; index < closed_.size(); ++index) {
    Segment* segment = closed_[index];
    if (segment->is_urgent || (index >= excess_count && !segment->needs_erasure)) {
      continue;
    }
    segment->is_urgent = segment->appends.uncounted_record_count == 0;
    for (const LsnRange& range : segment->ranges) {
      Lsn& urgent_lsn = urgent_lsns_[range.volume_id];
      urgent_lsn = std::max(urgent_lsn, range.last_lsn);
    }
  }
}

Lsn SegmentAllocator::get_urgent_lsn(VolumeId volume_id) const {
  const auto entry = urgent_lsns_.find(volume_id);
  return entry != urgent_lsns_.end() ? entry->second : 0;
}

SegmentHeader SegmentAllocator::make_header(const Segment& segment) {
  SegmentHeader header{.is_preallocated = segment.is_preallocated ? 1U : 0U,
                       .half_epoch = port_.get_target().epoch,
                       .sequence = ++header_sequence_,
                       .nonce = segment.nonce};
  if (segment.state == Segment::State::opening) {
    header.volume_count = SegmentHeader::indexed_commits_flag;
  } else if (segment.needs_erasure ||
             (segment.has_host_data && volume_ids_.size() > header.volume_ids.size())) {
    header.volume_count = SegmentHeader::max_volume_count + 1;
  } else if (segment.has_host_data) {
    header.volume_count = static_cast<uint32_t>(volume_ids_.size());
    std::ranges::copy(volume_ids_, header.volume_ids.begin());
  }
  update_checksum(header);
  return header;
}

void SegmentAllocator::write_headers(Segment& segment, Segment::State state) {
  segment.state = state;
  segment.nonce = state == Segment::State::opening ? reactor_.generate_id() : 0;
  const SegmentHeader header = make_header(segment);
  segment.has_header_failed = false;
  for (const uint64_t address :
       {segment.location.get_segment_address(0), segment.location.get_index_address(0)}) {
    segment.header_command_count += port_.write(
        address, view_struct(header), Durability::force_unit_access, &segment - segments_.data());
  }
}

// A segment whose headers could not be written is free nevertheless, since its contents are dead.
void SegmentAllocator::complete_header_write(Segment& segment, DriveStatus status) {
  if (status != DriveStatus::ok) {
    segment.has_header_failed = true;
    drive_error_count_ += status == DriveStatus::media_error ? 1 : 0;
    retry_time_ = reactor_.get_time() + drive_retry_delay;
  }
  if (--segment.header_command_count > 0) {
    return;
  }
  const bool is_opening = segment.state == Segment::State::opening;
  opening_count_ -= is_opening ? 1 : 0;
  if (is_opening && !segment.has_header_failed) {
    segment.state = Segment::State::ready;
    ready_.insert(ready_.begin(), &segment);
  } else {
    add_free_segment(segment, segment.is_preallocated && !segment.has_header_failed);
  }
}

void SegmentAllocator::add_free_segment(Segment& segment, bool should_use_first) {
  segment.state = Segment::State::free;
  segment.nonce = 0;
  free_.insert(should_use_first ? free_.end() : free_.begin(), &segment);
  schedule_preallocation();
}

void SegmentAllocator::set_preallocates(bool is_enabled) {
  if (std::exchange(preallocates_, is_enabled) != is_enabled) {
    schedule_preallocation();
  }
}

bool SegmentAllocator::is_preallocating() const {
  // Between two segments, the first one's header writes precede the timer.
  return has_unscanned_segments() || preallocation_.segment != nullptr ||
         preallocation_timer_->is_pending() ||
         std::ranges::find(segments_, Segment::State::freeing, &Segment::state) != segments_.end();
}

// A full file system stops all writes, and preallocation only makes them faster. Every shard of
// both halves needs about as much as this one, and a margin must remain.
bool SegmentAllocator::has_space_to_preallocate(size_t segment_count) const {
  const size_t margin_count = get_working_count() / 8;
  return port_.has_free_space(all_slots.size() * layout_.shard_count *
                              (segment_count + margin_count) *
                              (layout_.segment_bytes + layout_.get_index_bytes()));
}

// Returns whether the next segment must wait. All shards of both controllers share the drives.
bool SegmentAllocator::yield_to_host_writes() {
  const TimePoint now = reactor_.get_time();
  if (now >= write_wait_time_.load(std::memory_order_relaxed) + write_wait_retention) {
    yield_start_time_.reset();
    return false;
  }
  yield_start_time_ = yield_start_time_.value_or(now);
  return now - *yield_start_time_ < max_yield_duration;
}

void SegmentAllocator::schedule_preallocation() {
  if (preallocation_.segment == nullptr && !preallocation_timer_->is_pending()) {
    preallocation_timer_->start(drive_retry_delay);
  }
}

void SegmentAllocator::preallocate_next_part() {
  if (preallocation_.segment == nullptr) {
    auto entry = std::ranges::find(free_, true, &Segment::needs_erasure);
    const size_t missing_count = subtract_saturating(
        get_working_count(), std::ranges::count(segments_, true, &Segment::is_preallocated));
    if (entry == free_.end() && preallocates_ && missing_count > 0) {
      if (!has_space_to_preallocate(missing_count)) {
        preallocation_timer_->start(preallocation_retry_delay);
        return;
      }
      entry = std::ranges::find(free_, false, &Segment::is_preallocated);
    }
    if (entry == free_.end() || free_.size() <= get_ready_target(layout_)) {
      yield_start_time_.reset();
      return;
    }
    if (yield_to_host_writes()) {
      preallocation_timer_->start(drive_retry_delay);
      return;
    }
    preallocation_ = {.segment = *entry};
    free_.erase(entry);
  }
  if (!background_port_.can_submit(1) || !port_.can_submit(2)) {
    preallocation_timer_->start(drive_retry_delay);
    return;
  }
  Segment& segment = *preallocation_.segment;
  const uint64_t offset = preallocation_.written_bytes;
  const uint64_t segment_bytes = layout_.segment_bytes;
  const uint64_t end_offset =
      segment_bytes + (offset < segment_bytes ? 0 : layout_.get_index_bytes());
  if (offset == end_offset) {
    segment.is_preallocated = true;
    segment.needs_erasure = false;
    segment.has_host_data = false;
    write_headers(segment, Segment::State::freeing);
    preallocation_ = {};
    return;
  }
  const uint64_t unit_bytes =
      is_preallocation_paced() ? paced_preallocation_write_bytes : layout_.get_chunk_bytes();
  preallocation_.submitted_bytes = std::min(unit_bytes - offset % unit_bytes, end_offset - offset);
  preallocation_.submit_time = reactor_.get_time();
  const uint64_t address = offset < segment_bytes
                               ? segment.location.get_segment_address(offset)
                               : segment.location.get_index_address(offset - segment_bytes);
  const MutableBytes output = background_port_.begin_write(
      address, preallocation_.submitted_bytes, Durability::force_unit_access, preallocation_tag);
  std::ranges::fill(output, std::byte{0});
  if (offset % segment_bytes == 0) {
    // Without its headers, a partly erased segment would look like a damaged one.
    const SegmentHeader header = make_header(segment);
    std::ranges::copy(view_struct(header), output.begin());
  }
}

// After a lost connection the write may still land, so the segment stays out of free_ until the
// replacement connection has answered the same write.
void SegmentAllocator::complete_preallocation_write(DriveStatus status) {
  Duration pause = preallocation_retry_delay;
  if (status == DriveStatus::ok) {
    preallocation_.written_bytes += preallocation_.submitted_bytes;
    pause = (is_preallocation_paced() ? preallocation_pause_factor : 0) *
            std::min(reactor_.get_time() - preallocation_.submit_time, preallocation_retry_delay);
  } else if (status == DriveStatus::media_error) {
    free_.insert(free_.begin(), preallocation_.segment);
    preallocation_ = {};
  }
  preallocation_timer_->start(pause);
}

void SegmentAllocator::on_drive_completion(uint64_t tag, DriveStatus status, Bytes /*data*/) {
  if (tag == preallocation_tag) {
    complete_preallocation_write(status);
  } else {
    complete_header_write(segments_[tag], status);
  }
}

void SegmentAllocator::check_invariants() const {
  DCHECK_LE(active_count_, 1U);
  DCHECK_LE(ready_.size() + opening_count_, get_ready_target(layout_));
  DCHECK_LE(unscanned_count_ + free_.size() + opening_count_ + ready_.size() + active_count_ +
                closed_.size(),
            segments_.size());
}

}  // namespace dyad
