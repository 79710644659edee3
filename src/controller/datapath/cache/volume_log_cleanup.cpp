// Frees the records that a checkpoint, a discard, a deletion or a recovery has made obsolete, in
// slices.
#include "common/base/work_meter.h"
#include "controller/datapath/cache/volume_log.h"

namespace dyad {

void CleanupQueue::start_slice(size_t step_count) {
  remaining_step_count_ = step_count;
  while (!logs_.empty() && remaining_step_count_ > 0) {
    VolumeLog& log = *logs_.front();
    logs_.pop_front();
    log.cleanup_.is_queued = false;
    log.free_obsolete_records();
  }
}

VolumeLog::~VolumeLog() { std::erase(cache_.cleanup.logs_, this); }

void VolumeLog::release_through(Lsn lsn) {
  if (lsn <= checkpoint_lsn_) {
    return;
  }
  commit_through(lsn);
  checkpoint_lsn_ = lsn;
  entry_.complete_lsn = std::max(entry_.complete_lsn, lsn);
  free_obsolete_records();
  DEBUG_ONLY(check_invariants());
}

void VolumeLog::release_deleted_volume() {
  is_deleted_ = true;
  checkpoint_lsn_ = commit_lsn_ = entry_.complete_lsn = get_last_lsn();
  last_committed_ = records_.back();
  free_obsolete_records();
}

bool VolumeLog::discard_above(Lsn lsn) {
  size_t& step_count = cache_.cleanup.remaining_step_count_;
  for (; !records_.empty() && records_.back()->descriptor.lsn > lsn; --step_count) {
    if (step_count == 0) {
      return false;
    }
    free_record(*records_.back());
  }
  return true;
}

void VolumeLog::invalidate() {
  // Stored before anything is freed, so that a kill leaves no log that claims to be complete.
  entry_.complete_lsn = checkpoint_lsn_;
  entry_.is_damaged = true;
  cache_.file.store_volume_entry(volume_index_, entry_);
  is_backfilling_ = true;
  cleanup_.is_invalidating = true;
  free_obsolete_records();
}

void VolumeLog::add_discard(const RecordDescriptor& descriptor) {
  zero_ranges_.add(descriptor);
  cleanup_.page_count += descriptor.get_page_count();
  if (cleanup_.page_count <= records_.size() && !cleanup_.needs_sweep) {
    cleanup_.page_ranges.push_back(
        {descriptor.page_index, descriptor.get_end_page_index(), descriptor.lsn});
  } else {
    cleanup_.page_ranges.clear();
    cleanup_.page_count = 0;
    cleanup_.needs_sweep = true;
  }
}

void VolumeLog::free_obsolete_records() {
  size_t& step_count = cache_.cleanup.remaining_step_count_;
  for (; step_count > 0 && has_obsolete_records(); --step_count) {
    charge_work(record_visit_cost);
    if (cleanup_.is_invalidating) {
      free_last_invalidated_record();
    } else if (is_releasing()) {
      release_first_record();
    } else if (cleanup_.page_count > 0) {
      free_next_discarded_page();
    } else {
      sweep_next_record();
    }
  }
  store_complete_lsn(commit_lsn_);  // The last journal-only record may just have been freed.
  if (has_obsolete_records() && !std::exchange(cleanup_.is_queued, true)) {
    cache_.cleanup.logs_.push_back(this);
  }
}

void VolumeLog::release_first_record() {
  if (const CachedRecord* next = records_.front()->next) {
    prefetch_line(next->next);
    cache_.index.prefetch(get_volume_id(), next->descriptor.page_index);
  }
  free_record(*records_.front());
  ++cache_.released_record_count;
  cache_.frames.donate_frame_if_due(cache_.stored_record_count);
}

void VolumeLog::free_last_invalidated_record() {
  if (!records_.empty()) {
    free_record(*records_.back());
  }
  if (records_.empty()) {
    cleanup_.is_invalidating = false;
    commit_lsn_ = checkpoint_lsn_;
  }
}

void VolumeLog::free_next_discarded_page() {
  auto& [page_index, end_page_index, lsn] = cleanup_.page_ranges.back();
  free_superseded_records(page_index, lsn);
  --cleanup_.page_count;
  if (++page_index == end_page_index) {
    cleanup_.page_ranges.pop_back();
  }
}

void VolumeLog::sweep_next_record() {
  if (cleanup_.next_swept_record == nullptr) {
    cleanup_.needs_sweep = false;
    cleanup_.next_swept_record = records_.front();
    cleanup_.sweep_end_lsn = std::min(last_zero_range_lsn_, commit_lsn_);
    return;
  }
  CachedRecord& record = *cleanup_.next_swept_record;
  const RecordDescriptor& descriptor = record.descriptor;
  cleanup_.next_swept_record = descriptor.lsn < cleanup_.sweep_end_lsn ? record.next : nullptr;
  if (descriptor.has_sectors() &&
      descriptor.lsn <
          zero_ranges_.find_lsn(descriptor.page_index, find_next_barrier_lsn(descriptor.lsn))) {
    free_record(record);
  }
}

}  // namespace dyad
