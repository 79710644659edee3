#include "controller/datapath/journal_pool/journal_pool.h"

#include "common/base/check.h"
#include "common/base/log.h"
#include "common/base/volume_scope.h"
#include "common/base/work_meter.h"
#include "controller/datapath/journal_pool/pool_reader.h"

namespace dyad {
namespace {

// How often segments that could not be read are scanned again.
constexpr Duration rescan_interval = 500ms;

}  // namespace

JournalPool::JournalPool(Reactor& reactor, DriveQueue& foreground_drives,
                         DriveQueue& background_drives, PoolAssignment assignment,
                         uint32_t shard_index, LivenessTest is_live,
                         const std::atomic<TimePoint>& write_wait_time)
    : reactor_(reactor),
      drives_(foreground_drives),
      assignment_(std::move(assignment)),
      shard_index_(shard_index),
      allocator_(reactor, foreground_drives, background_drives, assignment_, shard_index,
                 std::move(is_live), write_wait_time),
      writer_(foreground_drives, assignment_, allocator_) {}

void JournalPool::request_scan(VolumeId volume_id, PoolReader& reader) {
  scanning_readers_.erase(volume_id);
  waiting_readers_[volume_id] = &reader;
}

void JournalPool::cancel_scan(VolumeId volume_id) {
  scanning_readers_.erase(volume_id);
  waiting_readers_.erase(volume_id);
}

void JournalPool::poll() {
  if (scanner_ != nullptr && !scanner_->poll()) {
    end_scan();
  }
  if (scanner_ == nullptr && (!waiting_readers_.empty() || (allocator_.has_unscanned_segments() &&
                                                            reactor_.get_time() >= rescan_time_))) {
    start_scan();
  }
  writer_.poll();
  allocator_.poll();
  DEBUG_ONLY(check_invariants());
}

bool JournalPool::tick() {
  const bool is_reclaiming = allocator_.reclaim_segments();
  return writer_.tick() || is_reclaiming || scanner_ != nullptr ||
         allocator_.has_unscanned_segments();
}

void JournalPool::start_scan() {
  scanning_readers_ = std::exchange(waiting_readers_, {});
  std::vector<PoolSegmentId> segments;
  for (const Slot slot : all_slots) {
    for (uint32_t index = 0; index < assignment_.layout.segments_per_shard; ++index) {
      if (!scanning_readers_.empty() || find_unscanned_segment({slot, index}) != nullptr) {
        segments.push_back({slot, index});
      }
    }
  }
  has_unreadable_segment_ = false;
  PoolScanHandler& handler = *this;
  scanner_ = std::make_unique<PoolScanner>(drives_, assignment_, shard_index_, std::move(segments),
                                           handler);
  scanner_->poll();
}

void JournalPool::end_scan() {
  has_unreadable_segment_ |= scanner_->may_have_missed_commits();
  if (has_unreadable_segment_ && !has_scanned_) {
    log_error("shard {}: a segment of the journal pool is unreadable", shard_index_);
  }
  const bool may_have_missed_records = scanner_->may_have_missed_records();
  scanner_.reset();
  has_scanned_ = true;
  rescan_time_ = reactor_.get_time() + rescan_interval;
  allocator_.reclaim_segments();
  for (const auto& [volume_id, reader] : std::exchange(scanning_readers_, {})) {
    const VolumeScope scope(volume_id);
    reader->end_scan(has_unreadable_segment_,
                     may_have_missed_records ? std::optional(rescan_time_) : std::nullopt);
  }
}

Segment* JournalPool::find_unscanned_segment(PoolSegmentId id) {
  Segment& segment = allocator_.get_segments()[id.index];
  return id.slot == assignment_.slot && segment.state == Segment::State::unscanned ? &segment
                                                                                   : nullptr;
}

void JournalPool::on_entry(const PoolEntry& entry) {
  charge_work(record_visit_cost);
  const RecordDescriptor& descriptor = entry.descriptor;
  if (Segment* segment = find_unscanned_segment(entry.segment)) {
    segment->add_lsn(descriptor.volume_id, descriptor.epoch, entry.get_lsn());
  }
  if (const auto reader = scanning_readers_.find(descriptor.volume_id);
      reader != scanning_readers_.end()) {
    const VolumeScope scope(descriptor.volume_id);
    reader->second->add_entry(entry);
  }
}

void JournalPool::on_segment_scanned(PoolSegmentId id, const SegmentScanResult& result) {
  has_unreadable_segment_ |= !result.header;
  Segment* segment = find_unscanned_segment(id);
  if (segment == nullptr) {
    return;
  }
  if (result.header && !result.has_unread_groups) {
    allocator_.adopt_segment(*segment, *result.header, result.needs_headers);
  } else if (result.is_destroyed && are_all_volumes_served_) {
    allocator_.adopt_segment(*segment, {.volume_count = SegmentHeader::max_volume_count + 1},
                             /*needs_headers=*/true);
  }
}

void JournalPool::check_invariants() const {
  DCHECK(scanner_ != nullptr || scanning_readers_.empty());
  allocator_.check_invariants();
  writer_.check_invariants();
}

}  // namespace dyad
