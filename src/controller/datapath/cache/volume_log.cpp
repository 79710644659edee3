#include "controller/datapath/cache/volume_log.h"

#include "common/base/log.h"
#include "common/base/work_meter.h"
#include "common/format/lsn_limit.h"
#include "controller/datapath/cache/log_cursor.h"

#include "common/base/check.h"

namespace dyad {
namespace {

// A journal-only record lacks its data too, but is not stored.
bool is_corrupt(const CachedRecord& record) {
  return record.is_stored && record.data_state != DataState::present;
}

}  // namespace

void VolumeLog::adopt_stored_records(std::span<CachedRecord* const> stored_records) {
  // IDs only rise, so a lower one belongs to a deleted volume and a higher one is corrupt.
  const VolumeEntry stored_entry = cache_.file.load_volume_entry(volume_index_);
  if (stored_entry.volume_id == get_volume_id()) {
    entry_ = stored_entry;
  }
  const size_t surplus_count = stored_records.size() - entry_.record_count;
  if (stored_entry.volume_id > get_volume_id() || entry_.complete_lsn >= lsn_limit ||
      surplus_count > (entry_.is_changing ? 1 : 0)) {
    entry_ = {.volume_id = get_volume_id(), .is_damaged = true};
  }

  is_backfilling_ = true;
  has_unverified_end_ = true;
  cache_.stored_record_count += stored_records.size();
  store_record_count(static_cast<uint32_t>(stored_records.size()), false);
  for (auto remaining = stored_records; !remaining.empty(); remaining = remaining.subspan(1)) {
    if (constexpr size_t distance = 8; remaining.size() > 2 * distance) {
      __builtin_prefetch(remaining[2 * distance]);
      cache_.index.prefetch(get_volume_id(), remaining[distance]->descriptor.page_index);
    }
    CachedRecord* record = remaining.front();
    link_record(records_.back(), *record);
    commit_through(std::min(record->descriptor.lsn, entry_.complete_lsn));
  }
  commit_through(entry_.complete_lsn);
  last_suspect_lsn_ = get_last_lsn();

  // A takeover copies the tail to the journal, when no second copy is at hand to repair it.
  if (has_contiguous_tail() && get_last_lsn() - commit_lsn_ <= max_uncommitted_record_count) {
    for (CachedRecord* record = records_.back(); record != last_committed_;
         record = record->previous) {
      entry_.is_damaged |= !verify_data(*record);
    }
  }
  is_backfilling_ = entry_.is_damaged;
  if (entry_.is_damaged) {
    log_error("volume {}: the cache file has lost records, and needs a resync", get_volume_id());
  }
}

bool VolumeLog::has_contiguous_tail() const {
  Lsn expected_lsn = get_last_lsn();
  for (CachedRecord* record = records_.back(); record != last_committed_;
       record = record->previous) {
    if (record->descriptor.lsn != expected_lsn--) {
      return false;
    }
  }
  return expected_lsn == commit_lsn_;
}

void VolumeLog::append(const RecordDescriptor& descriptor, Bytes data) {
  CHECK(descriptor.lsn > get_last_lsn());
  add_record(records_.back(), descriptor, data);
}

void VolumeLog::insert(const RecordDescriptor& descriptor, std::optional<Bytes> data) {
  const Lsn lsn = descriptor.lsn;
  if (lsn <= checkpoint_lsn_) {
    return;
  }
  CachedRecord* position = find_position(lsn);
  if (position == nullptr || position->descriptor.lsn != lsn) {
    add_record(position, descriptor, data);
  } else if (data && position->data_state != DataState::present &&
             position->descriptor == descriptor) {
    restore_data(*position, *data);
  }
}

CachedRecord* VolumeLog::find_record(Lsn lsn) {
  CachedRecord* position = find_position(lsn);
  return position != nullptr && position->descriptor.lsn == lsn ? position : nullptr;
}

CachedRecord* VolumeLog::find_position(Lsn lsn) {
  // A backfill moves steadily up or down the log, so search from where it last was.
  CachedRecord* position = records_.back();
  if (position != nullptr && position->descriptor.lsn > lsn) {
    position = last_inserted_ != nullptr ? last_inserted_ : position;
    position = records_.front()->descriptor.lsn > lsn ? nullptr : position;
    while (position != nullptr && position->descriptor.lsn > lsn) {
      position = position->previous;
    }
    while (records_.get_successor(position)->descriptor.lsn <= lsn) {
      position = records_.get_successor(position);
    }
    last_inserted_ = records_.get_successor(position);
  }
  return position;
}

void VolumeLog::add_record(CachedRecord* position, const RecordDescriptor& descriptor,
                           std::optional<Bytes> data) {
  CachedRecord& record = cache_.frames.allocate();
  record = {.descriptor = descriptor, .data_state = DataState::missing};
  link_record(position, record);
  if (data || descriptor.kind != RecordKind::data) {
    restore_data(record, data.value_or(Bytes()));
  }
  if (data && data->size() == page_bytes) {
    cache_.prefetcher.prefetch_list(cache_.frames.get_next_frame(), &CachedRecord::next);
  }
  if (descriptor.lsn <= commit_lsn_) {
    last_committed_ = last_committed_ == position ? &record : last_committed_;
    free_superseded_records(descriptor);
    if (descriptor.is_discard()) {
      free_obsolete_records();
    }
  }
}

void VolumeLog::link_record(CachedRecord* position, CachedRecord& record) {
  records_.insert_after(position, record);
  if (record.next != nullptr) {
    for (LogCursor* cursor : cursors_) {
      cursor->preceding_count_ += record.descriptor.lsn < cursor->previous_lsn_ ? 1 : 0;
    }
  }
  const RecordDescriptor& descriptor = record.descriptor;
  if (descriptor.has_sectors()) {
    cache_.index.insert(record);
  } else if (descriptor.is_barrier()) {
    barriers_.insert(
        std::ranges::upper_bound(barriers_, descriptor.lsn, {}, &RecordDescriptor::lsn),
        descriptor);
  } else {
    last_zero_range_lsn_ = std::max(last_zero_range_lsn_, descriptor.lsn);
  }
}

void VolumeLog::restore_data(CachedRecord& record, Bytes data) {
  const FrameIndex frame = cache_.pool.get_frame(record);
  std::copy_n(data.data(), data.size(), cache_.file.get_data(frame, record.descriptor).data());
  charge_work(page_copy_cost);
  corrupt_record_count_ -= is_corrupt(record) ? 1 : 0;
  record.data_state = DataState::present;
  if (!std::exchange(record.is_stored, true)) {
    ++cache_.stored_record_count;
    store_record_count(entry_.record_count, true);
    cache_.file.store_descriptor(frame, record.descriptor);
    store_record_count(entry_.record_count + 1, false);
    store_complete_lsn(commit_lsn_);
  }
}

void VolumeLog::free_record(CachedRecord& record) {
  charge_work(record_visit_cost);
  if (record.is_stored) {
    corrupt_record_count_ -= is_corrupt(record) ? 1 : 0;
    --cache_.stored_record_count;
    store_record_count(entry_.record_count - 1, true);
    cache_.file.clear_descriptor(cache_.pool.get_frame(record));
    store_record_count(entry_.record_count, false);
  }
  if (record.descriptor.has_sectors()) {
    cache_.index.erase(record);
  } else if (record.descriptor.is_barrier()) {
    barriers_.erase(
        std::ranges::lower_bound(barriers_, record.descriptor.lsn, {}, &RecordDescriptor::lsn));
  } else {
    zero_ranges_.remove(record.descriptor);
  }
  for (LogCursor* cursor : cursors_) {
    cursor->forget_record(record);
  }
  last_committed_ = last_committed_ == &record ? record.previous : last_committed_;
  last_inserted_ = last_inserted_ == &record ? record.next : last_inserted_;
  if (cleanup_.next_swept_record == &record) {
    cleanup_.next_swept_record = record.next;
  }
  cache_.frames.release(records_.erase(record));
}

void VolumeLog::end_backfill() {
  is_backfilling_ = false;
  has_unverified_end_ = false;
  last_inserted_ = nullptr;
  store_complete_lsn(commit_lsn_);
}

void VolumeLog::commit_through(Lsn lsn) {
  if (lsn <= commit_lsn_) {
    return;
  }
  // Stored before anything is freed, so that a kill leaves no gap above complete_lsn.
  store_complete_lsn(lsn);
  while (CachedRecord* record = records_.get_successor(last_committed_)) {
    const RecordDescriptor descriptor = record->descriptor;
    if (descriptor.lsn > lsn) {
      break;
    }
    charge_work(record_visit_cost);
    last_committed_ = record;
    commit_lsn_ = descriptor.lsn;
    if (const CachedRecord* next = record->next) {
      prefetch_line(next->next);
      prefetch_line(next->next_in_bucket);
      cache_.index.prefetch(get_volume_id(), next->descriptor.page_index);
    }
    if (descriptor.sector_count != sectors_per_page) {
      free_superseded_records(descriptor);
      continue;
    }
    const Lsn barrier_lsn = find_previous_barrier(descriptor.lsn).lsn;
    cache_.index.visit_records(get_volume_id(), descriptor.page_index, [&](CachedRecord& other) {
      if (other.descriptor.lsn < descriptor.lsn && other.descriptor.lsn > barrier_lsn) {
        free_record(other);
      }
    });
  }
  commit_lsn_ = lsn;
  store_complete_lsn(lsn);  // The last journal-only record may just have been freed.
  if (cleanup_.has_discards()) {
    free_obsolete_records();
  }
}

void VolumeLog::discard_uncommitted(const std::function<bool(const RecordDescriptor&)>& is_void) {
  // Newest first, so that a kill leaves no gap.
  for (CachedRecord* next = records_.back(); next != last_committed_;) {
    CachedRecord& record = *std::exchange(next, next->previous);
    if (is_void(record.descriptor)) {
      free_record(record);
    }
  }
}

void VolumeLog::free_superseded_records(const RecordDescriptor& successor) {
  if (successor.has_sectors()) {
    free_superseded_records(successor.page_index, successor.lsn);
  } else if (successor.is_discard()) {
    add_discard(successor);
  }
}

void VolumeLog::free_superseded_records(uint64_t page_index, Lsn lsn) {
  const Lsn barrier_lsn = find_previous_barrier(lsn).lsn;
  // A damaged log may lack the next barrier, until a replay reaches it.
  const Lsn max_lsn = entry_.is_damaged ? lsn : std::min(commit_lsn_, find_next_barrier_lsn(lsn));
  const auto latest_records = find_latest_records(page_index, max_lsn);
  cache_.index.visit_records(get_volume_id(), page_index, [&](CachedRecord& record) {
    if (record.descriptor.lsn > barrier_lsn && record.descriptor.lsn <= max_lsn &&
        std::ranges::find(latest_records, &record) == latest_records.end()) {
      free_record(record);
    }
  });
}

std::array<CachedRecord*, sectors_per_page> VolumeLog::find_latest_records(uint64_t page_index,
                                                                           Lsn zero_lsn,
                                                                           Lsn max_lsn) const {
  charge_work(record_visit_cost);
  max_lsn = std::min(max_lsn, commit_lsn_);
  std::array<CachedRecord*, sectors_per_page> latest_records{};
  cache_.index.visit_records(get_volume_id(), page_index, [&](CachedRecord& record) {
    const RecordDescriptor& descriptor = record.descriptor;
    if (descriptor.lsn <= zero_lsn || descriptor.lsn > max_lsn) {
      return;
    }
    for (CachedRecord*& latest :
         std::span(latest_records).subspan(descriptor.first_sector, descriptor.sector_count)) {
      latest = latest == nullptr || latest->descriptor.lsn < descriptor.lsn ? &record : latest;
    }
  });
  return latest_records;
}

PageLookup VolumeLog::read_sectors(uint64_t offset_bytes, MutableBytes output, Lsn max_lsn) {
  const uint64_t page_index = offset_bytes / page_bytes;
  const Lsn zero_lsn = zero_ranges_.find_lsn(page_index, max_lsn);
  const auto latest_records = find_latest_records(page_index, zero_lsn, max_lsn);

  PageLookup lookup;
  for (uint32_t sector = offset_bytes % page_bytes / sector_bytes; !output.empty();) {
    CachedRecord* record = latest_records[sector];
    uint32_t sector_count = 1;
    while (sector_count * sector_bytes < output.size() &&
           latest_records[sector + sector_count] == record) {
      ++sector_count;
    }
    const size_t byte_count = sector_count * sector_bytes;
    if (record != nullptr) {
      const size_t skipped_bytes = sector * sector_bytes - record->descriptor.get_data_offset();
      if (!copy_verified_sectors(*record, skipped_bytes, output.first(byte_count))) {
        return {.data_state = record->data_state};
      }
    } else if (zero_lsn != 0) {
      std::memset(output.data(), 0, byte_count);
    } else {
      lookup.uncached_sectors |= make_sector_mask(sector, sector_count);
    }
    sector += sector_count;
    output = output.subspan(byte_count);
  }
  cache_.prefetcher.advance_reads();
  return lookup;
}

bool VolumeLog::may_overlap(uint64_t page_index) const {
  bool overlaps = last_zero_range_lsn_ > commit_lsn_ || zero_ranges_.find_lsn(page_index) != 0;
  cache_.index.visit_records(get_volume_id(), page_index, [&](CachedRecord&) { overlaps = true; });
  return overlaps;
}

CachedRecord* VolumeLog::find_record(const RecordDescriptor& descriptor) const {
  CachedRecord* found = nullptr;
  cache_.index.visit_records(get_volume_id(), descriptor.page_index, [&](CachedRecord& record) {
    found = record.descriptor == descriptor ? &record : found;
  });
  return found;
}

bool VolumeLog::verify_data(CachedRecord& record) {
  charge_work(page_copy_cost);
  if (record.data_state == DataState::present) {
    if (record.descriptor.matches_data(get_data(record))) {
      return true;
    }
    log_error("volume {}: cached record lsn={} is corrupt", get_volume_id(), record.descriptor.lsn);
    record.data_state = DataState::missing;
    ++corrupt_record_count_;
    last_suspect_lsn_ = std::max(last_suspect_lsn_, record.descriptor.lsn);
  }
  if (on_data_missing) {
    on_data_missing(record);
  }
  return false;
}

void VolumeLog::copy_uncommitted_data(CachedRecord& record, absl::FunctionRef<void(Bytes)> copy) {
  copy(get_data(record));
  // As in a read, the copy and its verification are metered as one visit of the page.
  const bool is_intact = record.descriptor.matches_data(get_data(record));
  if (is_intact || verify_data(record) || !find_original_data) {
    return;
  }
  if (const Bytes data = find_original_data(record.descriptor); !data.empty()) {
    log_info("volume {}: repaired record lsn={} from its request", get_volume_id(),
             record.descriptor.lsn);
    restore_data(record, data);
    copy(data);
  }
}

void VolumeLog::store_complete_lsn(Lsn lsn) {
  if (is_complete() && !is_deleted_ && (lsn > entry_.complete_lsn || entry_.is_damaged)) {
    entry_.complete_lsn = lsn;
    entry_.is_damaged = false;
    cache_.file.store_volume_entry(volume_index_, entry_);
  }
}

void VolumeLog::store_record_count(uint32_t record_count, bool is_changing) {
  entry_.record_count = record_count;
  entry_.is_changing = is_changing;
  if (!is_deleted_) {
    cache_.file.store_volume_entry(volume_index_, entry_);
  }
}

void VolumeLog::check_invariants() const {
  DCHECK_LE(checkpoint_lsn_, entry_.complete_lsn);
  DCHECK_LE(entry_.complete_lsn, commit_lsn_);
  DCHECK_LE(entry_.record_count, records_.size());
  DCHECK_LE(corrupt_record_count_, entry_.record_count);
  DCHECK(last_committed_ == nullptr || last_committed_->descriptor.lsn <= commit_lsn_);
  const CachedRecord* first_uncommitted = records_.get_successor(last_committed_);
  DCHECK(first_uncommitted == nullptr || first_uncommitted->descriptor.lsn > commit_lsn_);
  DCHECK_LE(barriers_.size(), records_.size());
  DCHECK_EQ(cleanup_.page_ranges.empty(), cleanup_.page_count == 0);
  DCHECK(!has_obsolete_records() || cleanup_.is_queued);
  DCHECK(!records_.empty() || (zero_ranges_.is_empty() && cleanup_.next_swept_record == nullptr));
  for (const LogCursor* cursor : cursors_) {
    DCHECK_LE(cursor->get_preceding_count(), records_.size());
  }
}

}  // namespace dyad
