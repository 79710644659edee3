#include "controller/datapath/journal_pool/pool_reader.h"

namespace dyad {

PoolReader::PoolReader(JournalPool& pool, DriveQueue& queue, const VolumeLog& log,
                       Callback<void()> on_progress)
    : pool_(pool),
      log_(log),
      on_progress_(std::move(on_progress)),
      ports_{DrivePort(queue, pool.get_assignment().halves[0], *this),
             DrivePort(queue, pool.get_assignment().halves[1], *this)} {}

void PoolReader::start_scan(Lsn /*first_lsn*/, JournalEvidence evidence) {
  evidence_.emplace(std::move(evidence));
  records_.clear();
  request_scan();
}

// The scan only appends to records_, so the `copy_index` of each outstanding read stays valid.
void PoolReader::request_scan() {
  records_.erase(records_.begin(), records_.upper_bound(log_.get_checkpoint_lsn()));
  covered_lsn_ = log_.get_commit_lsn();
  is_scanning_ = true;
  pool_.request_scan(log_.get_volume_id(), *this);
}

void PoolReader::add_entry(const PoolEntry& entry) {
  if (entry.get_lsn() <= log_.get_checkpoint_lsn()) {
    return;
  }
  if (evidence_ && entry.is_indexed) {
    evidence_->add_commit_mark(entry.descriptor.epoch, entry.get_lsn());
  }
  if (!entry.is_commit_mark() && (!evidence_ || evidence_->add_descriptor(entry.descriptor)) &&
      !has_copy(entry)) {
    records_.emplace(entry.descriptor.lsn, entry);
  }
}

bool PoolReader::has_copy(const PoolEntry& entry) const {
  const auto [begin, end] = records_.equal_range(entry.descriptor.lsn);
  return std::any_of(begin, end, [&](const auto& record) {
    const PoolEntry& copy = record.second;
    return copy.descriptor == entry.descriptor && copy.segment == entry.segment &&
           copy.data_offset == entry.data_offset;
  });
}

void PoolReader::end_scan(bool has_unreadable_segment, std::optional<TimePoint> rescan_time) {
  rescan_time_ = rescan_time;
  is_scanning_ = false;
  may_lack_tail_ = has_unreadable_segment;
  on_progress_();
}

JournalReader::DescriptorLookup PoolReader::find_descriptor(Lsn lsn) {
  if (is_scanning_) {
    return {.finding = Finding::pending};
  }
  if (const auto record = records_.find(lsn); record != records_.end()) {
    return {.finding = Finding::intact, .descriptor = record->second.descriptor};
  }
  // An unreadable segment may fill the cache's gaps, and continue the log. One damaged record
  // stands for all that it holds above the cache's last record.
  if (may_lack_tail_ && !evidence_->is_committed(lsn)) {
    may_lack_tail_ = lsn <= log_.get_last_lsn();
    return {.finding = Finding::corrupt};
  }
  // The commit mark of a later record also covers this one.
  const bool may_have_unread_mark =
      !evidence_->is_committed(lsn) &&
      std::any_of(records_.upper_bound(lsn), records_.end(),
                  [](const auto& record) { return record.second.is_index_unreadable; });
  return {.finding = may_have_unread_mark ? Finding::corrupt : Finding::absent};
}

CopyReader::CopyLocation PoolReader::locate_copy(const RecordDescriptor& descriptor,
                                                 size_t copy_index) {
  if (is_scanning_) {
    return {.finding = Finding::pending};
  }
  size_t copy_count = 0;
  for (auto [record, end] = records_.equal_range(descriptor.lsn); record != end; ++record) {
    const PoolEntry& entry = record->second;
    if (entry.descriptor == descriptor && copy_count++ == copy_index) {
      const SegmentLocation location(pool_.get_assignment().layout, entry.segment.slot,
                                     pool_.get_shard_index(), entry.segment.index);
      return {.finding = Finding::intact,
              .port = &ports_[to_index(entry.segment.slot)],
              .address = location.get_segment_address(entry.data_offset),
              .digest = entry.digest,
              .may_have_unread_mark =
                  entry.is_index_unreadable && descriptor.lsn > log_.get_commit_lsn()};
    }
  }
  return {.finding = find_further_copy(descriptor.lsn)};
}

Finding PoolReader::find_further_copy(Lsn lsn) {
  if (lsn > log_.get_commit_lsn()) {
    return Finding::absent;
  }
  if (lsn > covered_lsn_) {
    request_scan();
    return Finding::pending;
  }
  if (!rescan_time_) {
    return Finding::absent;
  }
  // The read does not wait for this scan, so that its caller can ask the partner meanwhile.
  if (ports_[0].get_time() >= *rescan_time_) {
    request_scan();
  }
  return Finding::corrupt;
}

}  // namespace dyad
